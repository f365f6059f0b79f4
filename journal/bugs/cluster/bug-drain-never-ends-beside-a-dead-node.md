# A drain never ended beside a dead node

`drain_never_ends_beside_a_dead_node`

**Who found it.** One of our testers.

**How it showed.** With one node of six dead, the drain of another stood at "still keeps a replica of the directory".

**The cause.** The directory wants five replicas while five members take a share, dead ones too. Only four working nodes were left, so the draining one had no successor, and stayed.

**The fix.** If every working node keeps the directory already, and they are three or more, the planner lets the draining replica go without a successor.

**Test.** `TestBugDrainEndsBesideADeadNode`.

**Cost.** The directory has four or three replicas until the dead node is back or removed, and the count of under-replicated shards is 1 meanwhile.
