# A rebuild waited at a full disk, though other nodes had room

`rebuild_waits_at_a_full_disk`

**How it showed.** It was left over from [holding turns back](bug-one-token-fills-the-disk.md). Of five nodes one died for good, and one had 64 MiB free. Ten minutes later shards still lacked a replica,
and the full node was refusing their copies every 30 s.

**Cause.** The planner did not look at room, and kept to a target that refused the copy.

**Fix.** The directory's leader counts a node as cramped while gossip shows half of its reserve gone, and for five minutes after. Without that memory a disk that is too small
for one large shard would seem to have room between tries. The planner then

- takes a cramped node only if there is no other, and turns a move that is under way towards another, or calls it off;
- moves nothing to it for the sake of balance or spread;
- takes a less safe place only for a group that has lost a replica. A drain waits instead, since its group is whole.

**Tests.** `TestBugRebuildWaitsAtAFullDisk`, and those in `internal/placement/room_test.go`. One checks that the planner comes to rest in 200 clusters with full, dead and draining nodes.

**Cost.** No format changes: room was gossiped already. Balancing onto a node resumes five minutes after it has got room. A new leader of the directory has to see the disk fill once more.

**What is left.** Room is measured four times a second. A copy that takes a quarter of the reserve faster than that can be refused unseen, and the move then waits for a try that is seen.
