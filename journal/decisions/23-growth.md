# Growing from three nodes to three hundred

**Problem.** A cluster founded on 3 nodes has a few shards (32 then, 8 now), and cannot spread them over 300.

**Split, rather than start with thousands.** Founding 3 nodes with 4,096 shards would need no splitting, but would divide
a small cluster's load over 4,096 logs and make every failover 1,365 elections. Rows are keyed by slice, so a split
moves no data. All shards are halved when there are fewer than 4 a node. The founding figure is 8 or more, so that
the first few nodes to join cause no split.

The first planner, against a model of the groups, growing one node by steps:

| Nodes | Shards | Replicas copied in this step | Replicas a node | Hosted a node | Most peers |
| --- | --- | --- | --- | --- | --- |
| 3 | 16 | 13 | 16 | 5-6 | 2 |
| 10 | 64 | 79 | 18-20 | 6-7 | 9 |
| 30 | 128 | 201 | 12-13 | 4-5 | 16 |
| 100 | 512 | 1,020 | 15-16 | 5-6 | 23 |
| 300 | 2,048 | 4,470 | 20-22 | 6-7 | 33 |

When a single node joins 3, 5, 12 or 100, every replica copied is one that it keeps.

With real processes under the checked workload, on a machine busy with other tests, 3 nodes with 12 shards became 7
with 48 in 4.1 s, and one was then drained and removed. The slowest answer to 2,284 sends took 244 ms. In two runs,
3 nodes became 40 with 256 shards in 5.8 and 5.5 s, and the slowest answers took 395 and 167 ms. In the second, 9 of 2,856
sends got 503, each within 38 ms, which fits the time-outs of 1 to 51 ms that the workload gives some sends on purpose.

**A leaving host waits for the table.** If it handed over as soon as its successor could vote, the table would still
prefer it, and the new leader could hand the shard straight back. So it stays until the row lists the successor, and the
order of preference changes in that same version.

**Newcomers are admitted a few at a time.** A node counts in the roster before it can vouch for anyone. Admitting 297 at
once would put the 3 that work in a minority. The leader admits only while the working nodes would still be a majority,
and otherwise one every 3 s. Going from one node to two still costs the first its lease for a moment.

**Unequal zones made planning slow.** With zones of 600 and 400 nodes, loads differ for good, and the balancer tried
every pair of nodes to find that out: 291 ms a plan, against 11 ms with one zone. It now asks once for each donor and
zone, and takes 28 ms. (Best of five, on a busy machine.)

## Fewer peers, and fewer copies

A founded cluster of 300 gives a node 6 peers. A grown one gave it over 20, because the planner took from the fullest node whatever that had to offer.
Counting the copies turned up a second fault. **Balancing ran while shards were splitting**, took a node whose shards had been halved for twice as full as one
whose had not, and moved replicas to and fro. A third of all copies were of that kind, and the join that set off a split caused hundreds.

Balancing now waits for the splits. And it chooses among all donors that are about as full as the fullest, for the move that most strengthens ties which exist
and ends weak ones (`internal/placement/level.go`). The model again, from 3 nodes to 300 in three zones; *data* is bytes copied, in units of all that is stored:

| Growth | Peers before: mean, most | Now | Copies before | Now | Data before | Now |
| --- | --- | --- | --- | --- | --- | --- |
| One node at a time | 21.2, 31 | 9.3, 18 | 7,549 | 4,902 | 5.5 | 4.1 |
| Ten at a time | 21.9, 33 | 9.4, 17 | 7,170 | 4,980 | 4.6 | 3.5 |
| Doubling | 21.1, 29 | 11.4, 17 | 5,655 | 5,139 | 4.6 | 3.3 |
| All at once | 27.3, 36 | 10.9, 27 | 5,315 | 6,080 | 2.8 | 1.0 |
| Founded on 300; 30 of a zone die, and are rebuilt | 6.9, 25 | the same | 1,231 | the same | | |
| Then they return | 13.2, 41 | 7.7, 16 | 1,156 | 1,159 | | |

Of the 297 single joins, one caused one copy that the newcomer did not keep. **That is half the peers, and still not the founded six.** What else we tried:

| Variant | Result |
| --- | --- |
| Any fuller node may give, and is fed in turn | One at a time: 7.9 peers, for 7,110 copies, and 288 joins moved data between the others. No gain in large steps. We kept the fewer copies. |
| No limit on the shards that two nodes share | 2.1 peers. A death then put 12 shards on a node and not 10, and hosting could not be evened. |
| Replace several replicas of a shard in one move | No better: 11 to 14 peers in large steps. |
| Look at every donor, not only at peers' peers | No better, and a plan for 1,000 nodes took 659 ms. It now takes 166 ms at worst, growing from 500. |

The price of waiting: three founders that are joined by 297 at once hold all 2,048 shards for a while. Three real nodes with that many took 8% of a core
each when idle, and served 1,000 events a second at a p99 of 34 ms.

On three cores, `drill grow --nodes 24` had a longest wait of 284 ms, and 440 ms before these changes. With 48 nodes the cores were over 90% busy, and both
missed the 500 ms: 808 and 725 ms, and 1,060 before. No send failed. On 12 nodes `join`, `drain`, `rolling` and `hot` waited 169, 177, 40 and 113 ms at most.

Balance here counts shards. [Busy shards](53-hot-shards.md) came later.
