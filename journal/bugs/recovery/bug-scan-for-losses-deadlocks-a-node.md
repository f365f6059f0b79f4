# The scan for losses deadlocked a node

`scan_for_losses_deadlocks_a_node`.

**Who found it.** An independent tester, on real processes.

**How it showed.** After a recovery of many shards, all reads of one node hung for good.

**The cause.** `Session.abandoned` read rows within a walk. Each walk holds one of the few places for reads, and with all taken each waited for another.

**The fix.** The pairs are described after the walk.

**Test.** All stories of recoveries in `internal/host` now run with one place, such as `TestLostMailIsCountedAcrossItsSendersRecovery`.

**Cost.** None.
