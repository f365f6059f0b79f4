# A cluster of two nodes counted no shard as under-replicated

`two_nodes_count_no_shard_short`. It is what [`two_nodes_pass_the_check`](../tools/bug-two-nodes-pass-the-check.md) left.

**Who found it.** One of our testers.

**How it showed.** One node of three was removed. The count was zero, which says that the next node may be stopped, and no alert fired. But a majority of two is both.

**The cause.** A shard should have as many replicas as there are members, if those are fewer than was asked for.

**The fix.** The count is at least 1 on two nodes, as it is while dead members leave the roster none to spare. `doctor` says to add a third.

**Test.** `TestBugTwoNodesCountNoShardShort`.

**Cost.** `KeelhaulReplicasMissing` fires for as long as a cluster has two nodes, and a script that waits for zero never goes on there.

**What is left.** A cluster of one node, or one that was founded with one replica on three nodes or more, has all the replicas that it asked for. It counts none as missing, and can spare no node.
