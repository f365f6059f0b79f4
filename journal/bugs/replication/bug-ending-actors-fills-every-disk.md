# Turns that ended actors filled every disk

**Who found it.** An independent tester, on real processes: `ending_actors_fills_every_disk`.

**How it showed.** On disks at their reserve, some 23,000 ends with a note of 1,600 bytes were all taken. Two nodes of three then exited for good.

**The cause.** A turn that deleted anything could add 4 KiB at every level. And a level is only a fact about the past: it took no account of what had been let in since it was measured.

**The fix.** With under a quarter of the reserve, a turn must free more than it adds. For an end or an erasure that counts items, timers, and the bodies and replies that will go. Beside that, all that a host proposes for turns, answers to calls, parking, redaction and sweeps passes `Disk.Spend`. That allows an eighth of the free room a second, less what the memtable has yet to flush, and nothing of the last write buffer.

**Test.** `TestEndsThatAddMoreThanTheyFreeDoNotFillADisk`, `TestAnswersToCallsDoNotFillADisk` and `TestSpendingFollowsTheRoom`.

**Cost.** With under a quarter of the reserve, an actor that holds less than its end would write can be neither ended nor erased, and no call to a service leaves. A burst can get 429 above the reserve: with 1 GiB free, beyond about 128 MiB a second on one node.

**What failed.** A floor of two write buffers kept out the ends that would have made room, on a disk that other files had filled.
