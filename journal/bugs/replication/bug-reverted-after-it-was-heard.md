# A reverted machine voted beside a peer that had heard from it since

`reverted_after_it_was_heard`, a part of [`reverted_without_a_witness`](bug-running-node-is-never-checked.md), of which the rest stays open.

## How it showed

B's machine is snapshotted with its memory. C goes on hearing from B, and is then cut off. A and B commit a turn, A fails, and B is reverted.
B and C elected a leader without the turn, in two stories:

- B made no sync between the snapshot and the cut. A node at rest may make none for a minute.
- C had heard of later syncs, but B made as many again before they met.

## Cause

The only thing that a peer remembered of B was its sync number.

## Fix

A process keeps a count for each peer, its *moment* (`internal/replication/moments.go`). Each Raft message carries the sender's, and the latest that it has heard of the receiver's.
A moment goes up by one when the peer repeats it, at most once a tick. So a reverted node cannot make it up by waiting or by working with others.

- A node that is told of a moment still to come stops before it acts on the message. It may have lost nothing, so its disk is not set aside. It spoils its page's proof and starts again
  within the process, as after a reboot: each replica [recalls](bug-snapshot-during-a-cut.md) what it may have promised.
- A peer drops a message whose moment is before the one that it knew when the connection was made, and tells the sender.

A sound process never lowers a moment, so no delay, repeat, reordering, pause or suspension raises an alarm. Each process starts at a random number of 64 bits, and only the next
2^32 count as later. So one restart in four billion, for each peer, is taken for a revert, and costs what a reboot does.

## Tests

`TestBugRevertedAfterItWasHeard` has the stories, and all lose the turn without the check. `TestRevertedLeaderIsNotFollowed` is for the other direction, and
`TestNodeThatWasRevertedStartsAgainAsAfterAReboot` for a whole node. `TestNoSoundNodeIsTakenForReverted` and `TestNoLateOrRepeatedMessageNamesAMomentToCome` look for false alarms.
No real virtual machine was reverted: the tests give a new store the old disk and the old moments.

## Cost

20 bytes on each Raft message from cluster version 4 on, and a lock once to send one and twice to receive it. The time was not measured. Nothing new is on disk.
A revert that lost nothing used to pass, and now waits as a reboot does if another replica is down.

## Not chosen

- **The monotonic clock.** It catches up while the node is cut off, and some hypervisors do not set it back.
- **A sync every second.** It needs no new field, but a reverted node would then make up its lost syncs just by waiting.

## What is left

Unless [the hypervisor tells](bug-restored-machine-votes.md), the sync numbers are still the only evidence if, for every replica in reach:

- it did not exchange Raft messages with the node for a second or so after the snapshot. It was cut off or down by then, or neither led a shard of the other;
- or it has restarted since, as moments are kept in memory only;
- or the node's process restarted between the snapshot and their meeting, or was down at the snapshot. The exception is a restart that the peer never heard of and that the revert undid.

## Attacked, and not broken

By someone who did not write it.

| Attack | Result |
| --- | --- |
| 24 seeds of 200 faults on three and five stores: cuts, restarts, reboots and false news of a connection, on links with up to 1.1 s of delay, 20% loss and 30% repeats. Each process begins to tell its moment at a time of its own, and in a third of the seeds leaves it out at random. | No alarm, and all converged. The test was not kept: it takes 36 s. |
| [Upgrades and rollbacks of real nodes](../../decisions/158-version-4-beside-version-3.md) under load and faults, through the rise from 3 to 4 | No node started again by itself. |
| Real nodes under load, patched to set their moments back 8 to 27 s after each start in their first minute (`test/record`, seed 504) | Ten setbacks gave ten restarts, each on the node that was set back. None spread or looped. 139,311 messages, and no violation. |
| Twins (read, not run) | Two processes with one identity start at unrelated moments, so they raise no alarm. Only a clone with memory does, rightly. |
| Other paths (read) | Every Raft message, corked or not, is stamped for its one receiver in `postBy`, and checked in `receive`. Only a connection for posts sets the bar, so trials of a peer do not. |
| Memory (read) | The map is never pruned: one entry of under 100 bytes for each disk that the process has met, as with the bars. |
