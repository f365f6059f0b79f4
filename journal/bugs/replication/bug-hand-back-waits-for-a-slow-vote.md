# A sound leader gave its shard up for an election that needed a slow disk

`hand_back_waits_for_a_slow_vote`.

**Who found it.** A test: the simulator, on seed 9000176 of 79a1140c.

**How it showed.** In the middle of a repair a shard stood still for 15 s, though its host was well.

**The cause.** The shard had four voters: two sound ones, the dead one, and its replacement, whose disk lagged. The leader handed over to the preferred replica, having asked only whether that one kept up.
But the election needed three votes, and [the slow one was long in coming](bug-slow-vote-is-thrown-away.md). The repair's next step would have dropped the dead voter, after which the two were a quorum by themselves.

**The fix.** A hand-over for preference alone waits until a whole quorum is prompt (`quorumIsPrompt`). With three voters, the leader and its heir are one.

**Test.** `TestShardIsNotHandedBackWhileItsQuorumIsLate`.

**Cost.** A shard with four or more voters stays with a host that is not its preferred one, for as long as every quorum has a late replica.
