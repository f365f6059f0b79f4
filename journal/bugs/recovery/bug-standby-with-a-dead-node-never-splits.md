# A standby with a dead node never split

`standby_with_a_dead_node_never_splits`

**Who found it.** An independent tester.

**How it showed.** The primary grew while one node of the standby was down. The standby stood still, and a promotion sealed and never opened.

**The cause.** The planner split shards only while no replica was on an absent node.

**The fix.** A shard that spans two of the primary's splits as soon as its own group has a quorum.

**Test.** `TestOneNodesFaultStopsNoStandby`.

**Cost.** The node that was down is copied those shards when it returns.
