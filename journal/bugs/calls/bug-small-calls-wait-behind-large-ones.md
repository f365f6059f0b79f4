# Small calls waited behind large ones, though their service had slots free

`small_calls_wait_behind_large_ones`. Fixed.

**Who found it.** An independent tester.

**How it showed.** Behind 24 calls of 900 kB, tiny ones left up to 31 s late. It came of [the bound on calls' memory](bug-calls-under-way-outgrow-memory.md), and was never released.

**The cause.** A call waited for memory on the loop that starts all of its shard's calls to that service.

**The fix.** It waits in its own slot.

**Test.** `TestLargeCallsHoldUpNeitherSmallOnesNorClients`. The tester's script holds.

**Cost.** None.
