# A drain believed a node with an empty disk

`drain_believes_an_empty_node`.

**Who found it.** One of our testers.

**How it showed.** `keelhaul node drain n4` said that n4 kept nothing while it had 19 replicas, or that it had been removed. The first node in `--url` had just come back with an empty disk.

**The cause.** The command judged any view, and a node without a table counts no replicas.

**The fix.** While it waits, the command takes only a view of the same cluster, from its majority, and otherwise asks the next address.

**Test.** `TestBugDrainBelievesAnEmptyNode`.

**Cost.** None.
