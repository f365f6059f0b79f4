# The table and its copies

**Problem.** Every node needs the roster and the shard table to route a send, also when the directory's Raft group is
on the other side of a cut. At 300 nodes the table has 4,096 rows, and a repair changes a few of them many times a second.

**Rows with stamps.** Each row carries the version that last changed it, and rows are never deleted: a member that leaves
is marked as retired. So any node can give any other "all rows after version v" from its present table, with no log of
changes to keep or trim. We set aside, without building them, sending the whole table each time and making every node a
learner of the directory's group; both put work in proportion to the cluster on one leader.

Versions ride on the lease's packets, and a node that hears a higher one pulls from whoever it heard. The leader also
nudges the nodes that a change concerns. Making and checking the next immutable table takes about 0.5 ms at 300 nodes
and 1.5 ms at 1,000. The price is one row for good for each disk that was ever replaced.

**One encoding.** The Raft command, the answer to a pull and the row on disk are the same message. On disk each holds
one row, and merging them, as Protocol Buffers does by itself, gives the table. There is one decoder to fuzz.

**The group starts empty.** Its first leader fills it from its own copy. Founding and forced recovery share that path.

**Founding has no consensus to lean on.** Two `init` calls could each found a cluster on overlapping nodes. Each first
reserves every node that it sees, and backs off if one is taken. A test starts five at once, and one succeeds. Nodes
that have never met cannot be protected this way, which is why `keelhaul init` talks to one address only.

A founder saves its identity, the table and its first replicas in one batch, so there is no state in which it could
create a replica a second time and forget a vote. One that crashes before that batch returns as a stranger.
