# A cluster with one replica counts no shard as short

`one_replica_counts_no_shard_short`. **Open.** It breaks P48, and is what [the fix for two nodes](bug-two-nodes-count-no-shard-short.md) left.

**Who found it.** One of our testers.

**How it shows.** With one node, or one replica, the count of under-replicated shards is zero. That is the promised sign that a node may be stopped, and none may.

**The cause.** Such a cluster has all the replicas that it asked for.

**The fix left to try.** Count one there too. The alert for missing replicas would then always fire on such a cluster.

**Test.** `TestBugOneReplicaCountsNoShardShort`, expected to fail.
