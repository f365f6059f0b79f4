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
A second reviewer tried [an old disk at either end of a swap](bug-old-disk-during-a-change.md), and it held.

**What is left.** While the table lists all four voters, the loss of their zone makes it show the shard as short of a majority, until the leader reports the swap's end.
