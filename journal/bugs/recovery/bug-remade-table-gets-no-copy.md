# A table that was dropped and made again got no copy

`remade_table_gets_no_copy`.

**Who found it.** An independent tester.

**How it showed.** It had 1 actor of 50, and the sink was ready.

**The cause.** The sink asked only whether some table had the name.

**The fix.** `_samples` has the key of one row of each table, and the sink deletes it with that row. Each page and each idle second check that the row is there. A comment on the table would miss a `TRUNCATE`, and its OID would not outlast a dump. To delete only other rows goes unnoticed.

**Test.** `TestTableThatHasLostItsRowsStopsTheSink`, and the tester's script on real processes.

**Cost.** One more table, and a few more round trips for each page.
