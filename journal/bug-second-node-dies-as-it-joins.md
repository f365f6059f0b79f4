# A cluster of one stops if its second node dies as it joins

`second_node_dies_as_it_joins`. **Open.** It is what [`power_cut_while_a_node_joins`](bug-power-cut-while-a-node-joins.md) left, and breaks P8, P32 and P46. Nothing is lost.

**How it shows.** The second node is admitted, and dies before it has saved its identity. A kill is enough, and the first node need not be touched. The newcomer comes back as another disk.
The roster has two seats and one of their disks, which is no majority, so nobody can admit the newcomer. It wrongly points to `--advertise`.
`TestBugSecondNodeDiesAsItJoins` shows that, and also that `keelhaul recover` against the first node ends it, with no shard in its plan and no turn lost.

**Why it is not fixed.** We weighed two ways, and built neither.

- The newcomer could save its identity before it asks for a seat. But a disk with no cluster is trusted because its identity is new at each start. A copy from that moment would come back under a member's identity, with none of its votes,
  so it would need the witnesses' check before it has a table to find them by. That changes the folder's format and the rule behind promise 6.
- The first node could replace the seat alone, since no quorum of two can do without it. But the directory, like every group, commits nothing without the lease. That needs an exception to the rule behind promise 5.

Both risk a wrong answer, to spare one command in a window of one round trip and one sync, once in a cluster's life.

**Meanwhile.** Found the cluster on three nodes. If it has happened, run `keelhaul recover` against the first.
