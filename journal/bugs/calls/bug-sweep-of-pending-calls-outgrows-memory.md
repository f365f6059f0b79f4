# The sweep of pending calls outgrew a node's memory

`sweep_of_pending_calls_outgrows_memory`. Fixed.

**Who found it.** An independent tester.

**How it showed.** At an upgrade, with 1,024 failed calls of 250 kB, a node took twice its `--memory`.

**The cause.** A failed call's request and sequel lie in a row of their own, which a visit read and nobody had counted.

**The fix.** The walker counts that row, towards both the end of its step and what the visit reserves.

**Test.** `TestSweepCountsTheBulkOfFailedCalls`.

**Cost.** One more read for each timer that the sweep picks.
