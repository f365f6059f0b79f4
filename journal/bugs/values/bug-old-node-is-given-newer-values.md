# An old node kept shards that it could not read, beside a new one that could

**Who found it.** A review, as `old_node_is_given_newer_values`.

**How it showed.** A new node failed or shed load in mid-deploy. Its actors went to an old node, and waited there.

**The cause.** Placement knew nothing of releases.

**The fix.** A node's counters say whether its release reads all recorded schemas, and in which of other nodes' shards it has found values that it cannot. The balancer gives those to a replica that reads all.
It moves no shard from a new node to an old one for its load, and gives none back to one.

**Test.** `TestOldNodePassesOnAShardThatItCannotRead`.

**Cost.** The failover itself is unchanged, so those actors still wait for a few samples of 3 s. Nodes from before cluster version 12 say nothing, and keep such shards.
