# A connector that stood by kept the whole database from being vacuumed

`standby_connector_stops_vacuum`.

**Who found it.** An independent tester.

**How it showed.** No dead row could be removed, and `CREATE INDEX CONCURRENTLY` never ended.

**The cause.** It waited for its lock inside a statement, which keeps a snapshot.

**The fix.** It tries for the lock four times a second.

**Test.** `TestStandbyHoldsNoSnapshot`, and the tester's script on real processes.

**Cost.** A takeover may take 250 ms longer.
