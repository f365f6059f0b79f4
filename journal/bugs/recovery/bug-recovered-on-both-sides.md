# Two sides that were both recovered served two histories after the heal

`recovered_on_both_sides`. It broke P13, P15 and P41.

**Who found it.** A test.

**How it showed.** `keelhaul recover` was confirmed on each side of a cut. After the heal both sides went on serving, and one read 1 cent of 2.

**The cause.** Nodes stop for a table of a later recovery. These two were of the same lineage, so neither was later, and each side ignored the nodes that it had given up.

**The fix.** Neither side wins, since [a ranking could roll a cluster back](bug-removed-node-recovers-a-second-cluster.md#both-sides-of-a-cut-are-recovered). Both refuse (`internal/directory/rivals.go`).

- The stamps of a table's rows say who had a seat just after its recovery. If two tables of one lineage differ in that, they are of two recoveries. That is never so within one history.
- In a cluster that has been recovered, each node asks the living nodes that have no seat in its table for theirs. If a quorum of a rival table runs on trusted disks, the node withholds its own lease,
  and `/readyz`, `status` and the log say why. It makes no plan of recovery meanwhile.
- No node takes a rival's table, [from any node](bug-rival-table-comes-by-a-node-with-two-seats.md), although that table's version may be higher.

The operator chooses by stopping one side. The other then serves by itself. Nothing is written to any disk, so the choice can be changed.

**Tests.** `TestBugRecoveredOnBothSides`, `TestBugRecoveredOnBothSidesFromOneSeat`, and `TestOperatorChoosesBetweenTwoRecoveries`, which keeps each side in turn.
`TestFirstRecoveredNodeReturnsAndUndoesNothing` and `TestRecoveryThatNobodyHeardOfUndoesNothing` still pass: a node that cannot serve stops nobody.
On real processes, a side of three and a side of one both refused within 2 s of meeting, also after a restart on either side, and the three served within 3 s of the other's end.

**Cost.** No format changes, and nothing in a cluster that was never recovered. In one that was, each node makes a small call a second to each removed node that still runs.
An old machine that was once recovered alone, and boots beside the cluster that was recovered in its place, now stops that cluster for as long as it runs, unless it has to wait for its witnesses. Before, it served its old history beside it.

**Limits.** Both sides serve until gossip has joined them, and for up to a second more. A side that is cut off again, down or waiting for its witnesses looks like one that the operator has stopped, so the other serves.
Nodes of earlier releases do not refuse. A side that was recovered more often than the other [is a rival too](bug-twice-recovered-node-takes-the-cluster-back.md).
