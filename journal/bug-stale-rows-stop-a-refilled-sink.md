# The deletion of stale rows holds up a refilled sink

`stale_rows_stop_a_refilled_sink`.

**Who found it.** An independent tester.

**How it showed.** A restore lost 2,000 actors, and a table of a million rows referred to the sink's by a column without an index. After the refill each turn waited about 58 s for its row, and the 2,000 rows stayed. With an index, neither happened.

**The cause.** `dropSomeStale` deletes 2,000 rows in one transaction, on the first part's connection, which has a minute for it. The transaction is undone, and the same batch is tried again. It came with the fix that lets such a table be refilled at all.

**Open.** No fix has been tried. A batch would have to be bounded by its time, and not by its count.

**Test.** `test/bugs/real/stale_rows_stop_a_refilled_sink/run.py` is expected to fail.
