# A replica that got no entries counted as whole

`unreachable_replica_counts_as_whole`

**How it showed.** One node's replication port was blocked, and its gossip was not. Five minutes later `status --check` still passed. Stopping another node on that word stopped every shard.

**Cause.** A node called itself *behind* only after an absence. And a replica that heard of no leader for 10 s was let off, as if its group could not have one.

**Fix.** A replica counts as up to date only on evidence, and the evidence runs out (`internal/replication/doubt.go`). A follower's is a heartbeat which says that
it is not far behind, dated by the answer that it echoes, and whose commit index it applies within a second. A leader's is that a quorum answers it.
If one replica has had none for 10 s, the node says in gossip that it is behind, until all have fresh evidence. A replica without a leader is let off only
while too few of its voters are up to elect one, and then the shard counts as unavailable.

**Test.** `TestBugUnreachableReplicaCountsAsWhole`.

**Cost.** Each node looks at its replicas four times a second; not measured. No message and no format changed. A follower that stays over a second behind for 10 s,
as under overload, now makes all shards of its node count as under-replicated. `node remove` does not rely on that node meanwhile, and a graceful stop of its peers waits up to 10 s for it.

Three real nodes, saturated for 70 s on three cores, never called themselves behind without a fault, and one that was killed for 7 s was whole 10 s after its start (one run).

**What is left.** The status is news, and so is late: by these 10 s and gossip's time for a replica that has just begun to lag.
That breaks no promise. P48 speaks of the faults that there are when the check is made, and no check can see one that begins a moment later; a fault of the last 10 s costs just what that one would.
The shard waits until the node or the link is back, and no turn is lost. [The documents](../../../docs/operating.md) give the 10 s.
