# A drain ended while replicas were arriving on its node

`drain_ends_while_replicas_arrive`.

**Who found it.** An independent tester, on real processes.

**How it showed.** With one replica, a drain just after a resume said that the node kept nothing. It was stopped, and took shards with it.

**The cause.** The command counted the table's voters. A group may have made the node a voter and not have reported it, and the drain takes the node out of the row's target. Only a row at rest lists all replicas.

**The fix.** A drain ends only on a view in which the node is no longer active and no shard is moving.

**Test.** `TestDrainEndsOnlyWhenNothingCanBeOnItsWay`.

**Cost.** A drain also waits for moves that do not concern its node, and says so.
