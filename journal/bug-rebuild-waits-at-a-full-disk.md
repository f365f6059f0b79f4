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

## Attacked by someone else

Three faults of this fix and of [the voter's](bug-snapshot-fills-a-disk.md) were found and mended. Each test fails without its mend.

**A refusal could go unseen.** Room is measured four times a second, and a copy can fill a small disk and be thrown away in between. On a tmpfs of 103 MiB a real voter refused
five copies in 140 s and was never replaced, though a node was empty. A disk that has refused a copy now says for 2 s that half of its reserve is gone. The same voter was replaced
after one refusal. `TestBugBriefRefusalGoesUnseen` shows it for a rebuild. The cost: a shard that needs that disk for its majority holds back turns for those 2 s.

**A group that had lost one replica could give up the safety of all.** Every replica that wished to move took the less safe place, not only the lost one. With one node dead and another
draining or full, all three copies ended on one machine (`TestAShortGroupGivesUpNoMoreSafetyThanItMust`). And a group could keep its dead voter, as one of four, while another of its moves
waited for room (`TestNoGroupKeepsADeadVoterWhileAnyDiskHasRoom`). Such a group now keeps the replicas that were to leave, until the lost one is replaced. A drain may wait for that.

**Moves that could not advance held up those that could.** A shard with one voter dead and one behind on a full disk commits nothing. Its move still took the slots of the nodes with room,
since the full node now stays up. In the planner's model 63 sound shards of 120 were never repaired (`TestGroupsThatWaitForAFullDiskHoldUpNoRepair`). A node that has long been full
and behind no longer counts for that majority. The moves of its other shards with a dead voter are then paced only by replication.

**What held.** The planner came to rest, and spread its replicas again once there was room, in 6,000 more clusters with shared machines, zones, and three or five replicas. Five real nodes on tmpfs,
with one dead and one full and behind, repaired all 48 shards with no help, and kept all 650 values. The audit's `disks` plan passed, and so did the recorder with `-disks` (48 faults, 85,220 messages).

**What is left,** by reading. The one replica that is rebuilt in a less safe place may share a machine with another, as it would if the safe node were dead. A turn can then be on that machine alone.
A copy that would fit, but only in the second half of the reserve, is turned towards another node if there is one, and so wasted.
