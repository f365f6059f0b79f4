# A pause let a repair that was waiting for room fill the disks

**Who found it.** An independent tester, on real processes: `pause_lets_a_held_repair_fill_disks`.

**How it showed.** While a repair waited for disk space, a pause of 4 s or a restart let replicas through, up to 124% of the room beyond the reserve.

**The cause.** A room that was not known counted as unlimited: for a new leader of the directory, and for a node that had missed a sample, had a stalled disk, or kept any disk set aside.

**The fix.** A capacity says whether it was measured, and a node that was not is given nothing. Nor is one whose own store is past the limit, whatever the mean size of a replica. The planner waits for it rather than take a less safe place. A node that has set a corrupt disk aside counts all of its file system as room, since that disk goes only once a copy has found none.

**Test.** `TestRepairThatWaitsForRoomOutlastsRestarts` and `TestNoKindOfMoveOverfillsADisk`.

**Cost.** A move may begin up to 3 s later.
