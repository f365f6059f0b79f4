# A refill keeps the data of a removed type

`refill_keeps_a_removed_type`.

**Who found it.** An independent tester, by reading.

**How it showed.** A type was taken from a sink's `types`. After `refill` its table still had its rows, which no later erasure reaches. By reading, a topic is alike.

**The cause.** `refill` goes by the file, and a sink does not record which types it has written.

**The fix.** In PostgreSQL, `_types` says which sink last wrote or refilled each table. In a topic, each record's header `keelhaul-sink` names its sink. `refill` also empties what those give to the sink, and so spares a type that has moved to another. It refuses if a foreign key refers to such a table, since the actors of those rows are live.

**What remains.** Release 79a1140c recorded neither. A type that is taken away before this release has written it is not known to be the sink's.

**Test.** `TestRefillEmptiesARemovedType`, which was `TestBugRefillKeepsARemovedType`, and the others in `connect/test/removed_type_test.go`.

**Cost.** A header in each record of a topic.

**Since.** `refill` refuses, by name, tables and records that no sink claims. See [337](../../decisions/337-abort-and-write-again.md).
