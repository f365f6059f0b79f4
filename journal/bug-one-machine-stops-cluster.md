# The loss of a machine with half of the nodes stopped the cluster

`one_machine_stops_cluster`

**How it showed.** Four nodes ran on three machines, as when three nodes in three zones become four. When the machine with two was lost, every shard still had its majority, but the other two nodes refused all work.

**Cause.** The lease wanted more than half of the nodes.

**Fix.** Half is no minority, and one particular half can be let work without there ever being two sides that do. If one of three or more machines, or zones, has exactly half of the nodes, then
all the others together hold the lease (`Tiebreakers` in `internal/placement/quorum.go`). Placement has given them the majority of every shard. Any other even split stops both halves, as before.

The rule is off while [a change of the roster](bug-both-sides-hold-the-lease.md) is spreading, and while those nodes lack the directory's majority. With that majority they learn of every change that commits, and cannot go on by an old roster.

We did not refuse such rosters: a cluster of three zones cannot grow without passing through one.

**Test.** `TestBugOneMachineStopsCluster` and `TestOnlyTheTiebreakersAreAQuorumAtHalf`.

**Cost.** None found. No packet changed.

**What is left.** [A machine with more than half](bug-machine-with-most-nodes-stops-cluster.md).
