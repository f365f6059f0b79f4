# A drain and a removal left two copies, and none counted as missing

`drain_and_removal_leave_two_copies`.

**Who found it.** One of our testers.

**How it showed.** One node of four was draining, and another died and was removed. The draining node gave up its sound replicas, and no shard counted as under-replicated. The loss of one more disk then stopped every shard.

**The cause.** A group was to have no more replicas than there were members that take a share, and a draining one takes none. A drain is refused if too few would be left, but a removal is not.

**The fix.** Members that drain count too (`Table.Copies`). So the draining node keeps what it still has, and the other shards count as under-replicated until a node is added or it is resumed. A move from it to the removed node is called off.

**Test.** `TestBugDrainAndRemovalLeaveTwoCopies`.

**Cost.** Such a drain does not end until a node is added. No format changes.
