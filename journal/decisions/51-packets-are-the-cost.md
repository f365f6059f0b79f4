# At 267 events a second, packets are the cost

**Problem.** The target gives each node 267 events a second, a small part of what it can do when saturated. We expected that
to be easy. On twelve one-core virtual machines p99 was 154 to 211 ms, and the target is 25. The node took 30% of its core,
and the machine was 94% busy. At this rate nothing batches: every message is a packet and every entry a sync, and on these
machines each packet also crosses a tunnel in user space. An event cost 1,160 µs of the nodes' CPU, and 3,630 µs at 42 a second.

**Options.** All on 24 nodes, two to each two-core machine, at 6,400 events a second for 25 s, after appends that carry only a
commit index had been dropped. Ranges are over two sampled machines, and over the load's two parts.

| Variant | Packets sent a second, by a machine | p99, ms |
| --- | --- | --- |
| One post connection each way, 16 peers | 4,590-4,950 | 53-54 |
| **One shared connection** | 3,730-4,280 | 30-36; again, 68-70 |
| Shared, and the second follower's appends wait up to 10 ms | 3,560-3,580 | 44-48 |
| **Shared, 6 peers** | 3,670-3,830 | 30-31 |
| Shared, 6 peers, and that wait | 2,730-2,760 | 31 |
| Shared, 2 peers | 3,130-3,350 | 21-25 |
| Shared, GOMAXPROCS 2; 4 | 3,850-4,470 | 48-52; 41-46 |
| Shared, 6 peers, GOMAXPROCS 2 | 3,390-3,930 | 31 |

The same variant gave 30 and 70 ms, so these runs rank packets well and tails poorly.

- **Sharing is in.** Raft's answers carry TCP's acknowledgements and make pings needless. It needs no rule for who dials:
  the node with the higher identity borrows the other's connection while it is hearing from it.
- **The waiting follower is out.** It saved up to a quarter of the packets and nothing of the tail. Our guess is that a commit
  then no longer takes the faster of two followers. It is in commit `f158531`.
- **Six peers, from 100 nodes up.** All three runs with six gave about 31 ms, and those with 16 gave 30 to 70. Two peers were
  best, but then a dead node's work falls on just two. Small clusters keep 16: with six, a property test found a death
  among 9 nodes that put 6 more shards on one.

**It was not enough.** 300 nodes held 80,000 events a second at a p99 of 153 ms. [55](55-the-tail.md) goes on from there, and [scale](308-figures-of-earlier-engines.md) has the latest figures.
