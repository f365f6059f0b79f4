# Two nodes that were given up served beside the recovered cluster

`given_up_pair_serves_beside_the_cluster`. It broke P13, P15, P17 and P41.

**Who found it.** One of our testers.

**How it showed.** One node of three was recovered, three more were added, and the first was stopped. The two that had been given up then started again, with no reboot.
They saw the new nodes by gossip, and served their old history all the same, for as long as they ran.

**The cause.** A table's version travels on beats, and those go only to seats. The directory's leader asked the removed nodes whether they had had a later recovery.
But the pair did not ask nodes that it had never heard of, and the cluster did not tell the pair.

**The fix.** Every node asks an enrolled node that its table lacks, as soon as gossip shows it. And whoever finds the other's lineage the earlier tells it of its table, which also stops a pair of an earlier release (`watchUnseated`).

**Test.** `TestBugGivenUpPairServesBesideTheCluster`. On real processes a pair of cluster version 6 stopped too.

**Cost.** A node whose table has yet to show a newcomer calls that one, until it does. No format changes.

**Limits.** A pair that gossip has not joined to the cluster is [as behind a cut](bug-given-up-nodes-revive-the-old-group.md), and works until it is. Empty the folders of nodes that were given up.
