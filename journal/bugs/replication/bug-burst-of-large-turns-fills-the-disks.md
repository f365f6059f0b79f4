# A burst of large turns filled small disks

`burst_of_large_turns_fills_the_disks`. Fixed.

**Who found it.** An independent tester.

**How it showed.** 24 clients sent turns of 630 kB to three empty disks of 128 or 300 MiB. In about one run of three, a node exited for a full disk.

**The cause.** Each host could spend an eighth of the free room at once. But a disk takes the writes of three hosts, and holds each up to four times: in a trace, 12 MiB of turns took 32 MiB within a second.
What was spent was also forgotten by the clock, even if it had not been committed. And a compaction or a shard's copy could meanwhile take all but an eighth of the reserve.

**The fix.** The hosts share that eighth, a turn must fit in all its copies, and what is not committed stays spent. Compactions, copies and catching up leave the room that another second of the present writes would take, up to half of the reserve.

**A failed attempt.** With the hosts' part alone, a node that lagged still died in 1 run of 8. With both, none did in 12 runs on 128 MiB, four clusters at a time on four cores. It was a race, so that is evidence and no proof.

**Test.** `TestAllThatHostsMaySpendFitsOnEachDisk` and `TestWhatCanWaitLeavesRoomForABurstOfWrites`.

**Cost.** With three replicas a node takes turns at a 24th of its free space a second, and a turn needs twelve times its size free. Near the reserve, a compaction or a copy is put off sooner under heavy writes.
