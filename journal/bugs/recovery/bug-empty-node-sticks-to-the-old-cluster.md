# After a restore, a new node waits for the old cluster

`empty_node_sticks_to_the_old_cluster`. **Open.** It breaks P32, and loses nothing. That the wait did not say what it was for, against P114, is fixed.

**Who found it.** One of our testers.

**How it shows.** After a restore one machine of the old cluster boots, and is still in every `--join`. A node with an empty disk that meets it first is never admitted, until the old node is stopped.

**The cause.** A newcomer sides with the first cluster that it meets, so that it cannot become a bridge between two. It keeps to that side while it sees a member, even one that can admit nobody.

**The fix, of the wait's reason.** `/readyz` and `status` on that node now name both clusters and a node of the second, and say what to do. They had advised to check `--advertise`.

**Tried, and not kept: to go over to the other cluster.** In a prototype, a newcomer changed sides if it had waited 10 s, saw no majority of its first cluster, and had met a second. Two stories ran on whole nodes in memory, 20 times each.

| Story | As it is | Going over |
| --- | --- | --- |
| The first cluster was given up, and one of its three nodes runs | The newcomer waits, 20 times | It is admitted, 20 times |
| The first is the real one, and two of its three nodes are down for 45 s. The second is for staging | It waits, and then joins the real one, 20 times | **It joins staging, 20 times** |

In the last case the newcomer read 0 cents where 1 had been paid, and acknowledged a payment that the real cluster never got. So the change turns a wait into wrong answers and lost turns.

**Why no other rule does better.** Until the two nodes return, the newcomer sees the same in both stories: a cluster with one node of three, and another that works. A longer wait only takes a longer outage.
Nor does it help that a restored cluster names its ancestor, since a staging cluster that was restored from a backup names it too. Only the operator knows which was given up, and says so by stopping the old node or correcting `--join`.

**Test.** `TestBugNewcomerHidesASecondCluster`, and `TestBugEmptyNodeSticksToTheOldCluster`, which is expected to fail.

**Cost.** None.
