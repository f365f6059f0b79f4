# On slow disks, a short pause cost more than a kill

`short_pause_on_slow_disks_starts_a_duel`.

**Who found it.** One of our testers.

**How it showed.** Three nodes, a light load, and 1.5 s for every fsync. One node was paused for 3 s. Its shards acknowledged nothing for 24 to 40 s, where a kill cost 9 s. Nothing was lost.

**The cause.** The leader woke while its successor was syncing its new term. The replicas that had granted their pre-votes went back to it. So they refused the real vote, or had taken entries that the candidate lacked,
or were handed the shard and stood against it. The candidate's term then deposed the old leader all the same, and further elections followed, each of several syncs.

**The fix.** A replica that has given up on its leader ignores that leader for as long as it hears that [a ballot waits for a disk](bug-five-slow-disks-outlast-a-failover.md).
That only drops messages, which Raft allows at any time. No rule for a vote or a term has changed.

**Test.** `TestBugShortPauseOnSlowDisksStartsADuel` and `TestLeaderIsFollowedAgainIfTheCandidateDies`. In the simulator, with three or five replicas, syncs of 1 to 1.7 s and pauses of 1.5 to 4 s,
the shard had a host again after at most 9.7 s in 20 runs. Before, it took over 15 s in 7 runs of 12, and up to 29 s. On real processes the tester's script waited 8.5 s at most in four tries.

**Cost.** The notices need cluster version 8, so below that the bug remains. If the candidate dies in its sync, the old leader is followed again up to 0.3 s later.
