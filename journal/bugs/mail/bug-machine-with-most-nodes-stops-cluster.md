# The loss of a machine with most of the nodes stops the cluster

`machine_with_most_nodes_stops_cluster`, which is **open**.

**How it shows.** Five nodes run on three machines, three of them on one. When that is lost, every shard has its majority, but the other two nodes refuse.

**Why it stays.** They cannot tell a lost machine from a cut, and in a cut they are a minority, which promise 5 says must refuse. To count machines and not nodes would
keep one promise by breaking that one. To refuse the roster would break `init`, which founds a cluster on whatever nodes have come, and would turn away a third machine's first node.

**What was done.** As for [exactly half](bug-one-machine-stops-cluster.md), `GET /v1/cluster` names the machine or zone, `doctor` warns, and for a machine `status --check` fails,
so nobody takes it away on the status's word.

**What an operator can do.** Add nodes elsewhere, or drain and remove some of that machine's.

**Test.** `TestBugMachineWithMostNodesStopsCluster` is expected to fail. `TestStatusNamesAMachineWithMostOfTheNodes` passes.
