# A recovered table gave out a shard number that a lost one had given

`recovered_table_reuses_a_number`. It is what [`silent_voter_commits_a_split`](../cluster/bug-silent-voter-commits-a-split.md) left.

**How it showed.** In a test of eight nodes, only a silent leader's log had a split of shard 1, with 4 as the new number. The directory was recovered by force, and ordered shard 1 to split off 3,
and shard 2 to split off 4. The leader returned and committed its own. The table then listed a shard 3 that no node had, and the nodes that kept the other shard 4 opened a second group in its place.
The test runs the planner's round by hand. A cluster has only the moment between the voter's return and its report, or a recovery that restarts a shard in parts.

**Cause.** Every table counted up from the highest number that it knew. And it took a lower half's report as proof that the upper half had the number which it had ordered.

**Fix.**

- A recovery, and every table after one, numbers a new shard by its first slice, from 16,385 to 32,767 (`numberAt`). Counting never gets there, and two recovered tables give one number only to the same place.
- Once the directory has been recovered, its leader takes a split only from the upper half's report, and under that half's number, whatever it had ordered (`Table.AbsorbReported`).

Skipping a fixed amount at each recovery would not do: an earlier release takes no report of a number above 32,768, and a lost table may itself have been a recovered one.

**Tests.** `TestBugRecoveredTableReusesANumber` fails without it. See also `TestARecoveredTableTakesASplitUnderTheGroupsNumber` and `TestNumbersAfterARecoveryAreNoOtherShards`.

**Cost.** No format changes, and a cluster that was never recovered is as before. In one that was, new shards have numbers of five digits, and a split shows in the table only when its upper half has
elected a leader. The set of shards in which a node has no vote takes about a byte for each in gossip, where it took a bit, and so is sooner folded into its rougher form.

**What is left.** A release from before cluster version 7 that leads the directory, or plans the recovery, counts up as before. Two other ways were [fixed later](bug-half-a-shard-is-out-of-reach.md).

**Attacked.** A cluster in memory lost two of its three nodes, was recovered, and grew to seven under sends: from 8 shards to 16, and from 12 to 48. In half of the 12 runs, nodes lost power as the shards split.
All nodes were then restarted, and the cluster was backed up and restored. Every split ended, and every payment was there once. A search of the code found nothing that needs small or dense numbers, but for this:

- A shard count that is no power of two reaches the top of the range at once: 12 shards gave 32,763. An earlier release that leads the directory during an upgrade counts on from there, past 32,768, and no release
  took the reports of such a shard. Its moves would never have ended. The limit is now 65,536 (`TestAShardThatAnEarlierReleaseNumberedIsHeard`), so they wait only until this release leads. No earlier release was run.

One more cost, by reading: after a recovery, while an upper half cannot elect a leader, the lower half still counts as splitting, and so is not repaired or moved.

The changed `TestBugRecoveryForgetsPendingSplit` keeps every check that it had, and adds one. It passed 100 runs, and fails when its safeguard is broken.
