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

Neither breaks a promise. The wasted copy costs time. The shard with two replicas on one machine has had one loss, and is not yet mended: it still counts as under-replicated
(`TestAReplicaRebuiltBesideAnotherCountsAsMisplaced`), so `status --check` does not say that another machine may go. If that one does, the shard stops, as it would have without the rebuild.
If its disks are gone too, only `recover` goes on, and may then lose turns that a shard which had waited for room would have kept.

## The mends, attacked in turn

Four more faults were found in the planner's model. Each test fails without its fix, and none changes a format. They were not run on real nodes.

**A leaver was kept beside its own successor.** The mend above kept a replica that was to leave, however unsafe. If it was moving within its machine when another node died, two of three copies
stayed on that machine, though a third machine had room (`TestALeaverIsNotKeptBesideItsSuccessor`). Leavers and nodes with room are now compared by risk.

**A draining node that restarted counted as lost.** After an absence of one second its replicas went to a less safe place, and stayed there (`TestADrainingNodeThatRestartsIsNotLost`).
It now gets `--repair-after` like any other. The cost: a dead node that is drained, when all the safest places are full, waits that long too.

**A move waited for room although another place cost no safety.** While the safest node was full, a drain never ended, a full voter was never replaced, and two copies stayed on one machine
(`TestNoMoveWaitsForRoomThatCostsNoSafety`). A whole group now takes a place that is no worse than the one it leaves.

**A swap could take out the wrong voter.** With two of five replicas leaving one zone, a newcomer displaced the first of them, and voted beside the other on its own machine. That lasted for as long as the second move
waited for room (`TestANewcomerDisplacesTheLeaverOnItsOwnMachine`).

**What held.** `TestMovesThatAreRedirectedForRoomEnd` moves groups as replication does, with several learners and with swaps. It fills disks, drains and kills nodes, and has a new leader forget the disks, all in mid-move.
In 20,000 clusters before these fixes and 12,000 after, the planner never kept changing its mind, every move ended, no group with a majority kept a dead voter while there was room, and all were spread again afterwards.
It runs 300. The alarm of 2 s was only read: nothing but a refused copy raises it, and a leader that misses it hears the next, 30 s later.

**What is left.** A swap cannot be undone. If two replicas of a group move at once and the second target fills, the group can be left less safe than it began until there is room. That was 2 of the 12,000 clusters
(seeds 7335 and 9287), both with five replicas, and before these fixes the same groups were as unsafe. Moves of shards with one voter dead and one full and behind still take no slots: with 120 shards on five nodes, 8 began
towards one node where 4 are meant, and nothing in the planner bounds that. The receiver's limit on copies at a time does.

**A third review** found no fault in these mends. With no disk short of room, 2,000 clusters with deaths, drains and joins were planned step for step as at 4c12670.
In seeds 7335 and 9287, two more of the five replicas came to share a machine, and every machine could still be lost. A swap stays within its machine or zone, so a move between safe sets keeps its majority wherever it stalls
(`TestAMoveThatStallsAnywhereKeepsItsMajority`). That is what [the rules](../../../docs/deploying.md#zones) promise of a move, so this is no open bug. The test did find [an older fault](../cluster/bug-zone-lost-during-move.md#the-wrong-leaver-could-still-go-first).
