# A shard that was given back stayed on a node that had become much busier

`returned_shard_stays`. It came of the fix for [`returned_shard_leaves_again`](../replication/bug-returned-shard-leaves-again.md).

**Who found it.** A test, in the balancer's model. It was not tried on real processes.

**How it showed.** A node of three that was slow got its two shards back, and then stood in for a fellow that had grown busy. An hour later it still hosted 7,000 turns a second, and the third node 2,000.

**The cause.** The balancer kept a shard that it had given back in place until its node's usual load changed, or its replicas' mean fell. But any node's change can make that node stand out.

**The fix.** All homecomings are forgotten when any node's usual load has changed by the narrow margin, or a node has become slow. No move causes either, unless it causes or ends an overload, so steady conditions still come to rest.

**Test.** `TestBugReturnedShardStays`. `TestSteadyConditionsComeToRest` is unchanged, and passed 24,000 cases. That is no proof.

**Cost.** In a large cluster whose loads keep changing, a homecoming is soon forgotten. A shard may then leave again just after its return, which costs one hand-over, and its next probation is four times as long.
