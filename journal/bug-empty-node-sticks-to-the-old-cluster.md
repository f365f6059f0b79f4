# After a restore, a new node waits for the old cluster

`empty_node_sticks_to_the_old_cluster`. **Open.** It breaks P32, and loses nothing. That the wait did not say what it was for, against P114, is fixed.

**Who found it.** One of our testers.

**How it shows.** After a restore one machine of the old cluster boots, and is still in every `--join`. A node with an empty disk that meets it first is never admitted, until the old node is stopped.

**The cause.** A newcomer sides with the first cluster that it meets, so that it cannot become a bridge between two. It keeps to that side while it sees a member, even one that can admit nobody.

**The fix, of the wait's reason.** `/readyz` and `status` on that node now name both clusters and a node of the second, and say what to do. They had advised to check `--advertise`.

**Not taken.** To go over to whichever cluster works. The newcomer sees the same if its own cluster has lost its majority for a while, and the other is the old one, or a staging cluster. It would then take that one's replicas for good. This was not built.

**Test.** `TestBugNewcomerHidesASecondCluster`, and `TestBugEmptyNodeSticksToTheOldCluster`, which is expected to fail.

**Cost.** None.
