# A cluster with one replica counted no shard as short

`one_replica_counts_no_shard_short`. It broke P48, and is what [the fix for two nodes](bug-two-nodes-count-no-shard-short.md) left.

**Who found it.** One of our testers.

**How it showed.** With one replica on three nodes, the count of under-replicated shards was zero, and `status --check` passed. That is the promised sign that the next node may be stopped, and none may.

**The cause.** Such a cluster has all the replicas that it asked for.

**The fix.** With one replica on several nodes the count is at least 1, and the check fails. `status` and `doctor` say to drain a node before it is stopped.
`/v1/cluster` has `one_replica` while nothing else makes the count, so that a script can still tell when such a cluster is whole.

A cluster of one node still counts none, and passes the check. It has no next node to go on to, and the contract's test takes zero there to mean that it is well.

**Test.** `TestBugOneReplicaCountsNoShardShort`.

**Cost.** `KeelhaulReplicasMissing` fires for as long as such a cluster runs, and a script that waits for zero or for the check never goes on there. The log says nothing of it.
