# A power cut while a node was joining left the others waiting for an operator

`power_cut_while_a_node_joins`. Found by simulating losses of all power during a cluster's growth.

A third node was admitted, and all power was lost before it had saved its identity. It came back as another node, with no record of anybody.
The first two wanted a record from its seat, which nobody could ever give, and their replicas wanted an answer from its learners.

A seat that was admitted later is now [left out of the count](bug-node-that-missed-growth-waits-for-ever.md) if any disk under its name answers without a record.
And an [unsure](bug-snapshot-during-a-cut.md) replica does not wait for a learner whose disk is known to be gone.

The test is `TestBugPowerCutWhileANodeJoins`.

The cost: a group of one or two voters no longer waits for a learner that was promoted in writes which an old copy lost, if that learner's disk is lost too.
The same cut still stops a cluster of one that is growing. Its roster then has two seats and one disk, which is no majority. [Calling a newcomer back](../cluster/bug-unreachable-newcomers-stop-the-cluster.md) does not help there. That is [an open bug](../recovery/bug-second-node-dies-as-it-joins.md#what-is-left).
