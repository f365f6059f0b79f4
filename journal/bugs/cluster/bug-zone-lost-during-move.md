# The loss of one zone stopped the shards that were being moved

`zone_lost_during_move`

**How it showed.** A node was drained, and its zone, one of three, failed meanwhile. Some shards did not answer until the zone was back.

**Cause.** A move added its new voter before it removed the old one. With three zones both lie in the same, which then had two votes of four.
Removing first is no better: the loss of another zone leaves one of two.

**Fix.** Such a pair is swapped by Raft's joint consensus (`internal/replication/swap.go`): for a moment a quorum is a majority of the old three and
a majority of the new three. `Table.Displaced` names the pairs, by machine or by zone. The descriptor records a swap, so it survives restarts and travels in snapshots.
Commits, elections and the recall after a reboot count by it. The directory and the audit want three of the four, which is always a quorum too.
A shard does not split during a swap, and a forced recovery ends one.

**Tests.** `TestBugZoneLostDuringMove`, `TestBugZoneLossDuringMove`, and `swap_test.go`: each zone lost, cuts, a loss of all power, an old disk, a recovery.

**Cost.** A new kind of log entry, and two fields in the descriptor. A swap only goes forward: if the newcomer dies in it, the old voter still leaves, and the shard is repaired
as after any loss. Its rows stay until then. A leader's own successor is promoted last, so it waits for the other newcomers of its move.

**Attacked.** Every use of the voters was read against the joint quorums. The simulator's nodes have no zones, so 40 seeds were run with every move forced to be a swap, held open for up to 4 s. All held, through 210 swaps.
One hole was found. With four zones, a move of two replicas can come to five voters without a swap, and the wrong leaver could then go first and leave one zone two votes of four.
Now the leaver that shares a place goes first (`TestLeaverThatSharesAZoneGoesFirst`).
A second reviewer tried [an old disk at either end of a swap](../replication/bug-old-disk-during-a-change.md), and it held.

**What is left.** While the table lists all four voters, the loss of their zone makes it show the shard as short of a majority, until the leader reports the swap's end.

## The wrong leaver could still go first

**How it showed.** In the planner's model, with moves from one safe set to another and the newcomers ready in any order. No disk need be full. When several replicas of a group moved at once,
a zone or machine could have half of the votes between two removals. That took five replicas, or three on two zones. Its loss at that moment would have stopped the shard until it was back.

**Cause.** All leavers that shared a place with the Target counted as equally urgent. With three votes of five in the larger zone, its leaver could go before that of the smaller, which then had two of four.

**Fix.** The leaver whose machine or zone has the most voters goes first. A place that is to hold the majority anyway does not count. No format changes.

**Tests.** `TestLeaverInTheFullestZoneGoesFirst` and `TestAMoveThatStallsAnywhereKeepsItsMajority` fail without it. The second checks every step of a move; it held for 100,000 seeds, and runs 3,000.
The fault was not reproduced on real nodes, where it lasts for one change of membership.

**Cost,** by reading. The order does not ask who is alive, so more often than before a live leaver goes ahead of a dead one. If the rest would have no majority without it, the move waits until one of the dead is back or replaced.

**Attacked,** by someone else, and it held. The planner's model ran 15,100 moves under the old order and the new, with three or five replicas, and with up to four nodes dying for good part way.
No step cost a group its live majority. With only leavers dead (5,405 moves), none waited. With a node of the Target dead too, 23 waited for the planner that had not before, and 12 no longer did.
Once it had planned, the same 32 were unfinished under either order. The model has no leader, and sees a death at once.
