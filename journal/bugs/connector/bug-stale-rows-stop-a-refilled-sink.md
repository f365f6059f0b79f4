# The deletion of stale rows holds up a refilled sink

`stale_rows_stop_a_refilled_sink`.

**Who found it.** An independent tester.

**How it showed.** A restore lost 2,000 actors, and a table of a million rows referred to the sink's by a column without an index. After the refill each turn waited about 58 s for its row, and the 2,000 rows stayed. With an index, neither happened.

**The cause.** `dropSomeStale` deletes 2,000 rows in one transaction, on the first part's connection, which has a minute for it. The transaction is undone, and the same batch is tried again. It came with the fix that lets such a table be refilled at all.

**The fix.** A batch has two seconds. If it outlasts them, the next has an eighth of the rows, and after a quick one twice as many. While batches get on, the pause after each is as long as it took.

**A like case.** A `NOT VALID` check failed the whole refill, since the rows that broke it could not be given the position 0. The refill now drops such checks and adds them again, in its one transaction.

**Test.** `TestStaleRowsThatAreSlowToDeleteGoAFewAtATime` and `TestRefillGetsPastACheckThatIsNotValid`.

**Cost.** Without an index the rows still take long to go, and the first part's pages wait up to two seconds at a time meanwhile.
