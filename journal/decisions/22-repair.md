# Repair without a to-do list

**Problem.** Moving a replica takes several steps on several nodes, and the directory's leader, the shard's leader or
the receiver may die at any of them.

**The table holds the wish, and nothing holds the progress.** The planner is a pure function from the table and the
list of absent nodes to new rows. A shard's leader steers towards its row's target and reports whenever the row is behind.
There is no job to resume. Calling a move off is a move back to the present voters, so a stray learner is dismissed by
the same code.

**When a node may delete a replica.** "When the table does not list it" is wrong, because the table does not list
learners. A learner that deleted its log while its leader still counted it as caught up could be promoted with nothing.
A node deletes only on a row without a target, and the planner's model checks after every step that such a row lists the whole group.

**A wiped node is not throttled.** Other repairs send at most 4 replicas at a time to a node. A new disk under an old
name gets all its targets in one version, in the old order of preference, and replication paces the snapshots.
From the start of the empty node to nothing under-replicated:

| | Time |
| --- | --- |
| 3 real processes, 32 shards, almost no data, each node in turn | 1.3, 1.0 and 1.0 s |
| Virtual time, 3 and 5 nodes, until hosting is back too | 1.65 to 2.15 s |
| 3 real processes under 10,000 events/s, a 549 MB data folder (one run) | 6.7 s |

With more data the copy rate decides.

**Our first version could turn a mistake into a loss.** It replaced the old identity whenever an empty disk came up at
the same address. If two volumes failed to mount, both good disks would be retired, their common shards lost, and
the disks set aside as stale once they were mounted again. We saw this on reading, not in a run. Now a disk is never
retired without an operator while some group needs it for a majority, and a test mislays two disks and brings one back.

**Absence is counted only in the majority.** To a node that is cut off, everyone else is absent. If those clocks ran,
the first plan after a long cut would rebuild the other side. A test cuts the directory's majority off from most nodes
for twelve grace periods, and the table's version is the same after the heal.

**A failure that was the model's.** In the 2,790th random history the planner's model ended with six voters, three of them
retired. The model had removed a live voter without asking whether the rest had a majority, which replication does ask.
The model now does too.

## A replica that is back, but behind

After a long absence a replica's replay is [put off](54-after-a-long-cut.md). Its shard was called whole 0.1 s after the heal, and was not for 7 to 30 s more.
No turn could be lost by trusting that, but to stop another replica stalled the shard until the first had caught up.

| Who could say so | |
| --- | --- |
| The shard's leader, in the table | Exact. But every node syncs each version, at the worst moment, and the directory may be on the other side of the cut. Not built. |
| Every node, when asked for a status | The cost grows with the cluster. Not built. |
| The node, in gossip, when it finds itself behind | The count would go to zero and back, [as it has twice](81-an-audit-from-outside.md), and would follow every slow moment. Not built. |
| **The node, from when it drops out** | It is *behind* before anyone sees it return, and until each leader's heartbeat says otherwise. One more rumour for each return, and nothing at rest. |

A graceful stop ends the putting off at once, and waits up to 10 s for the replica. `node remove` does not count on replicas that are behind. A drain needed
nothing, since it copies before it drops.

The flag is the node's, so all its shards count until the last has caught up. A node known only from [the lease's packets](56-starting-a-thousand-nodes.md) counts as
behind, so after a cold start of a large cluster the count reaches zero later than the shards serve. A replica that lags on a node that was never away is still not counted.

**We had overlooked pauses.** A stopped process cannot say that it is dropping out, so the count [went to zero and back](81-an-audit-from-outside.md#after-the-last-changes) a third time.
Now a node that finds it has been stopped for 2 s is behind too, and peers take any node that they had missed for behind in its first 2 s back.
On three nodes the zero is gone. It could return wherever the node's own word takes longer than that to arrive; we have not looked on large clusters or bad links.

## What churn found

`TestChurn` crashes nodes and cuts links while others join, split, drain and are rebuilt, and wipes at most one disk.
The first 40 seeds passed. Of 400, four ended with a shard that never had a leader again, for two reasons.

1. **Two voters are one lost disk from the end.** Replication removed a silent voter before it promoted the learner, to
   keep the quorum small. But a voter is also silent while it restarts. For a moment the group had two voters; one of
   them was wiped; and the third, whose disk was fine, no longer belonged. Now the directory keeps every voter among those
   to steer towards until its successor votes, unless its disk is retired.
2. **A voter can have no replica.** A node that is down during a split may never apply it, because the lower half moves
   away or sends it a snapshot. It is a voter of the upper half all the same, and waits for that half's leader to send it
   one. If another replica is lost first, there is no leader, and with no replica it could not vote for one. A snapshot is
   committed state whoever sends it, so now a candidate sends one too. Until that arrives, `status` cannot see the gap,
   and counts the shard as fully replicated.

After both fixes 599 of 600 seeds passed. Seed 350 still failed in about a quarter of its runs, on the test's last
check, that hosting is back in its order of preference within 5 s. It took up to 5.6 s, because a leader does not hand a
shard to a replica that was lately slow to acknowledge. The fault was in what counted as slow: see [83](83-thirty-minutes-at-full-cpu.md).
