# A lagging voter's snapshot can fill a disk that has room for its shard

`snapshot_fills_a_disk`

**Open.** It gives no wrong answer and loses nothing, but a cut of a minute can cost a node until somebody makes room.

**How it showed.** It was left over from [holding turns back](bug-one-token-fills-the-disk.md). A voter with a shard of 40 MiB, on a disk that was a quarter empty, was cut off until the log had moved on.
After the heal its disk filled and it exited.

**Cause.** A snapshot is staged beside the rows that it replaces, and `roomForCopy` never refuses a voter's, since its shard may need it.

**Test.** `TestBugSnapshotFillsADisk`. It failed in each of four runs, but is marked "sometimes", since what a compaction frees meanwhile is luck.

**Not tried.** Refusing the snapshot would keep the node up for its other shards, and leave this replica behind for good. The replica would then have to be moved, and [the planner does not look at room](bug-rebuild-waits-at-a-full-disk.md).
