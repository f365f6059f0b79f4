# The erasure of an actor with many timers outgrew a node's memory

`erasing_many_timers_outgrows_memory`. Fixed.

**Who found it.** An independent tester.

**How it showed.** One `DELETE` of an actor with a million timers took a node of 256 MiB to about 380.

**The cause.** `dropPending` loaded the names of all the actor's timers, or parked mail, though one step drops only 8 MiB of them.

**The fix.** It reads 256 names at a time, and stops when the step is full.

**Test.** `TestErasureReadsOnlyTheTimersThatItDrops`.

**Cost.** None.
