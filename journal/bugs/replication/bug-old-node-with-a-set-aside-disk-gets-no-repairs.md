# In a mixed cluster, an old node with a set-aside store was given no repairs

`old_node_with_a_set_aside_disk_gets_no_repairs`. Fixed.

**Who found it.** An independent tester.

**How it showed.** In mid-upgrade a node was lost. Four of 16 shards stayed a replica short, and `doctor` said that they waited for space on a node with tens of GB free.

**The cause.** With anything in `set-aside/`, a node of cluster version 11 reports its store's size and a room of 0, which means no limit. The new planner took any room of 0 for "not measured", and gives such a node nothing.

**The fix.** A node is unmeasured only if it gives neither figure, which is what both releases send when they cannot tell.

**Test.** `TestOnlyANodeThatSaysNothingOfItsDiskIsUnmeasured`.

**Cost.** None. The old node still refuses a copy for which it has no room.
