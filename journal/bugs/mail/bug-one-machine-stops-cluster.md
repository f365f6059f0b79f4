# The loss of a machine with half of the nodes stops the cluster

`one_machine_stops_cluster`, which is **open**.

**How it shows.** Four nodes run on three machines, as when three nodes in three zones become four. When the machine with two is lost, every shard still has its majority, but the other two nodes refuse all work.

**Why it stays.** They cannot tell that loss from a cut, and promise 5 lets a node work only with a majority of the admitted nodes. Two of four are none, wherever the replicas are.

**What was tried.**

- The nodes outside such a machine or zone were let hold the lease by themselves. That survived the loss, but [broke promise 5](../tools/bug-half-commits.md), and was taken out.
- To refuse such a roster would break `init`, which must found a cluster on the nodes that have come. And three equal zones of one node could never grow: the fourth node makes it so, wherever it goes.

**What was done.** `GET /v1/cluster` names the machine or zone, `doctor` warns, and for a machine `status --check` fails, so nobody takes it away on the status's word.

**What an operator can do.** Add a node elsewhere, or drain and remove one of that machine's. The same goes for [more than half](bug-machine-with-most-nodes-stops-cluster.md).

**Test.** `TestBugOneMachineStopsCluster` is expected to fail.
