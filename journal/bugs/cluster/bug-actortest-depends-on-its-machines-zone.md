# `actortest` depended on its machine's zone

**Who found it.** One of our testers.

**How it showed.** A handler kept `t.Now()` as Unix seconds. Nodes saved that anywhere, and `actortest` refused it on a machine in Berlin.

**The cause.** A time in the local zone may come back in another. `actortest` gives its second run a zone that stands for a node's, and the check did not know that for the local one.

**The fix.** Both use `schema.NodeZone`.

**Test.** `TestBugActortestDependsOnItsMachinesZone`.

**Cost.** None.
