# The log that was kept for a dead node filled the other disks

`log_for_a_dead_node_fills_the_disks`.

**Who found it.** One of our testers.

**How it showed.** With one node of three down, on disks of 1 GiB, 8 MiB of state that was replaced again and again took the two survivors to their reserve. Every send then got 429, for as long as the node was away.

**The cause.** A node kept up to 2 GiB of Raft's logs for replicas that lag, whatever the size of its disk.

**The fix.** The logs together may also take no more than half of what is free beyond the reserve (`Disk.RoomForLogs`), which comes to a third of the room that they found. Above that, each shard with
more than its share truncates, and the absent replica gets a snapshot when it returns. An eighth of the reserve is always allowed, so that a replica which is only a moment behind needs none.
What is truncated [leaves the disk promptly](../erasure/bug-expired-history-gives-no-room-back.md) when room is getting short. On real processes the fullest disk now reached 455 MiB, and every send was served.

**Test.** `TestBugLogForADeadNodeFillsTheDisks`.

**Cost.** With less than about 6 GiB free beyond the reserve, a node that returns needs snapshots after a shorter absence than before. No format changes.

**What is left.** While a snapshot is on its way, or is being caught up from, the log behind it is kept whatever its size, as before: [without it the copy would never end](bug-copy-never-catches-up.md).
That can hold turns back until the copy is done.
