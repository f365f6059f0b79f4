# A topic sink lost a committed page in silence if its mending was aborted

`too_few_replicas_abort_a_committed_page`.

**Who found it.** A review, and then an independent tester.

**How it showed.** A partition came back with fewer replicas in sync than `min.insync.replicas`. A reader lacked some 200 turns for good, and the sink was ready.

**The cause.** A page that hangs is committed by the producer's next transaction in that partition. That one could not write, and its abort took the page with it. The next run found nothing open.

**The fix.** The mending waits until each of its partitions has enough replicas in sync. It first notes where the page hangs, and takes the note away once it has committed.
A run that finds the note, with no commit after it, mends again if the page still hangs at the same offsets. Otherwise it stops, and asks for a `refill`.

**What is left.** Another fault during the mending still aborts the page. The `refill` then gives each actor's state, and not the turns in between.

**The cost.** One more question to the group's coordinator when a part is claimed. A sink that may not describe its topic's settings mends only when all replicas are in sync.

**Test.** The last two cases of `TestPageThatWasCommittedWithoutALeaderCountsOnce`.

**Since.** A page that hangs is aborted and written again, which can be repeated, so a fault during the mending loses nothing. See [337](../../decisions/337-abort-and-write-again.md).
