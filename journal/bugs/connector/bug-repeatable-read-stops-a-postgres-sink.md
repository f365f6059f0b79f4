# Under repeatable read, a sink of several parts stopped and asked for a refill

`repeatable_read_stops_a_postgres_sink`.

**Who found it.** An independent tester, before it was released.

**How it showed.** With that default in the database, four parts, and actors being erased, the sink said "has lost rows" of a sound table.

**The cause.** A part that deleted a row had its transaction's snapshot, and so missed the sample that another part had just taken of it.

**The fix.** The sink's session sets read committed. It does so by a statement, since a pooler may refuse a parameter of the connection.

**Test.** `TestSinkReadsCommittedRowsWhateverTheDatabasesDefault` checks the level at which rows are written. The race itself is only in the tester's script.

**Cost.** A round trip for each connection.
