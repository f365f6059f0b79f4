# A node that had been recovered twice took a cluster back to its own history

`twice_recovered_node_takes_the_cluster_back`. It broke P9, P13 and P41.

**Who found it.** One of our testers.

**How it showed.** One node of three was recovered twice, and died. Another, which had missed all that, was recovered once, and two nodes joined it. When the first started again they went over to it, and answered without two acknowledged payments.

**The cause.** Only tables of one lineage were [compared for rivalry](bug-recovered-on-both-sides.md). A later lineage won unseen, although it only counts recoveries.

**The fix.** A table's rows still say who had a seat just after each earlier recovery. So any two tables are compared as of the earlier of their lineages, and if they differ there, both sides refuse until an operator stops one.

**Test.** `TestBugTwiceRecoveredNodeTakesTheClusterBack`.

**Cost.** No format changes. It works both ways: an old machine with one unknown recovery, which boots beside a cluster that has had two, can now stop that cluster for as long as it runs. Before, it took the cluster's table.
Nothing says which of the two is wanted. A node of an earlier release still follows the later lineage.
