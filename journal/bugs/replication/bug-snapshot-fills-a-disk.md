# A lagging voter's snapshot could fill a disk that had room for its shard

`snapshot_fills_a_disk`

**How it showed.** It was left over from [holding turns back](bug-one-token-fills-the-disk.md). A voter with a shard of 40 MiB, on a disk that was a quarter empty, was cut off until the log had moved on.
After the heal its disk filled and it exited. Nothing was lost.

**Cause.** A snapshot is staged beside the rows that it replaces, and `roomForCopy` never refused a voter's, since its shard may need it.

**Fix.** A voter's copy stops when an eighth of the reserve is left, and that shard's is not taken again for 30 s. It may go further than a new replica's, which stops at a quarter.
One of up to 2 MiB, as the directory's usually is, is never stopped. The old rows are not dropped to make room: the voter would forget what it has acknowledged.

The node then stays up, and says that it is behind. While it exited, its replicas were rebuilt elsewhere, and that must not be lost. So the replicas of a node that has been
both [nearly full](bug-rebuild-waits-at-a-full-disk.md) and behind for `--repair-after` move to nodes that have room. Gossip does not say which replica lags, so any may move, until the node has caught up.

**Tests.** `TestBugSnapshotFillsADisk`, `TestAVoterWithoutRoomStaysBehindUntilThereIsSome` and `TestAVoterWithoutRoomIsReplaced`.

**Cost.** No format changes. A copy that would just have fitted in the last eighth of the reserve (64 MiB of 512) now waits for room. If another voter is down too, its shard waits with it; on such
a disk it would have served only reads and turns that delete. Where no other node is as safe a place, the shard is a replica short until somebody makes room, and each try fills the disk to that eighth for a moment.

**What is left.** A compaction that runs at that moment may need more than the eighth, and the node then exits as before.
That is what P36 says of a full disk, and loses nothing. But a cut has then cost more than time, which P8 forbids. It has since been [shown and fixed](bug-compaction-beside-a-stalled-copy-fills-a-disk.md) for a copy that is under way.

**Attacked by someone else.** No data was lost, and no real node exited. A voter's refusal could go unseen, and a shard that waited for a full disk held up other repairs:
see [the planner's file](bug-rebuild-waits-at-a-full-disk.md). By reading, a full voter is not replaced while the cluster is below version 4, or while the directory's leader is of a build without this fix.
It stays up and behind until there is room or the upgrade ends. A nearly full node that is behind for another reason loses replicas too, which costs copies and no safety.

**Chance.** The four cluster tests of the two fixes passed 80 runs each at `-cpu` 1 and 2, and 39 more at 4 and 8 with the mends. In `TestBugSnapshotFillsADisk` at least 3.2 MiB always stayed free.

**Left out of `make race`,** and judged acceptable by someone else. `TestBugSnapshotFillsADisk` and `TestBugRebuildWaitsAtAFullDisk` pass under the detector, and show no race. They take 72 s and 38 s there, less than
the other bulky tests. But they reach no new shared state that the two voter tests and `TestBugBriefRefusalGoesUnseen` do not, and those do run under it.
