# A second recovery forgot a skip, and the true repeat was dropped too

`second_recovery_forgets_a_skip`.

**Who found it.** An independent tester, on real processes.

**How it showed.** An operator skipped news that was like listed mail. The sender was recovered again, and the true repeat was dropped: two fees were sent and one applied.

**The cause.** Only the sender noted that the listed piece had been answered for.

**The fix.** A scan makes the note again from what the receiver has. A forgotten piece that was skipped, is parked in doubt or cannot be traced reserves the listed mail of earlier series that has its root, or its route and name.

**Test.** `TestSkipHoldsBeforeItsSenderHearsOfItAndAfterItForgets`.

**Cost.** After such a recovery, repeats on that route wait for an operator, where they were dropped.
