# What a commit costs, and the rounds of a pressed node

## The problem

At full size and half load an event waits 4 ms for its proposal and up to 8 for its replication, where a bare replicated sync takes 2.1 ([364](364-where-the-time-goes-at-full-size.md)). It costs 245 µs, against 131 when saturated.
24 nodes as one cluster take about 149% of the CPU of eight small ones. We expected to find hops and messages to remove.

## The count

| Between a proposal and its answer | Today | The least |
| --- | --- | --- |
| Goroutines woken in a row | 8: the round, a connection's writer, the follower's reader, its two stages of the log, its writer, the leader's reader, the applier | 3, and the return from the sync |
| Packets of a node's round | 31, for 16 peers | 32: an append and an answer for each |
| Messages that carry only a commit index | None | |
| Syncs in a row | 1.5: an append mostly finds one under way. The leader's runs beside it. | 1 |
| Syncs of a node's round | 3 to 5 | 1 |

So there already was one round for the node, one frame for each peer, and lazy applying.
In twenty profiles at full size, with a zone down at 500,000 a second, all that runs under a group's lock is 4.1% of a node's CPU. The sockets and TLS between nodes are 5%, and the log's syncs 1.9%.
**No rewrite of the loop can save more than a few percent there,** so we made none. The five spare wake-ups follow their wakers at once, unless the processors are busy. We did not measure them.

At a million a second, replication took 24 to 39 ms on average, with syncs of 1.2 to 4.4. On nine nodes of one machine, 70% busy with a zone down, a whole event takes 12 ms.
We could not make the difference appear on one machine. Our guess is stolen time and the tunnels: with a zone down, each commit waits for one particular follower.

## What we tried

One machine of 32 cores, TLS, three alternating runs of 5 or 6 s. Latencies are those of the median second. No answer was wrong.

| 24 nodes of a core, 40,000 a second | µs an event | p50, ms | p99, ms |
| --- | --- | --- | --- |
| As it was | 467, 467, 458 | 15.7, 12.6, 10.6 | 48, 43, 38 |
| A leader's own write waits for a peer's append, or 1 ms, to share its sync | 462, 461, 444 | 17.8, 12.2, 9.2 | 51, 45, 29 |
| Rounds always of 8 ms | 441, 413, 383 | 19.8, 14.5, 12.0 | 48, 40, 29 |
| Of 16 ms | 358, 344, 325 | 20.2, 18.9, 17.5 | 40, 38, 35 |
| A second sitting: as it was | 458, 467, 457 | 19.6, 11.8, 11.7 | 50, 40, 45 |
| Over 60% busy, twice what a commit takes, up to 16 ms | 442, 437, 434 | 14.0, 14.3, 13.1 | 44, 48, 37 |

| 9 nodes of three cores, 100,000 a second, a zone frozen | µs an event | p50, ms | p99, ms |
| --- | --- | --- | --- |
| As it was | 147, 130, 126 | 40.7, 14.0, 11.6 | 148, 32, 31 |
| The leader's write waits | 129, 127, 127 | 12.9, 11.3, 11.1 | 38, 39, 35 |
| Rounds always of 4 ms | 138, 131, 135 | 12.9, 12.8, 11.3 | 34, 25, 38 |
| The period by the processors' use alone: 8 ms here | 116, 118, 119 | 12.9, 13.9, 12.9 | 32, 35, 38 |
| A second sitting: as it was | 129, 122, 126 | 15.2, 11.6, 12.0 | 26, 22, 22 |
| Over 60% busy, twice what a commit takes, up to 16 ms | 124, 125, 123 | 13.0, 11.5, 11.8 | 25, 35, 25 |

## The choice

**Only the period moves the cost,** and shorter rounds did not shorten a busy node's events. A node that is over 60% busy, or overloaded, now takes the longest round that keeps to twice a commit.
That also keeps a robbed node in rounds. At full size one had dropped out of them while it was overloaded, since it counted few writes against all its cores.

The last rows let rounds of 16 ms begin at commits of 8. That may be what raised the nine nodes' p99, so they now begin at commits of 16. We have not timed that last form, nor callers in closed loops, nor the clusters of three again.

- **Fixed long rounds, or a period by use alone,** save 8 to 26%. But callers that each wait for an answer would then be held to a round each, with processors idle ([250](250-a-busy-node-works-in-rounds.md)). We found no fact that tells those from others.
- **The waiting write** saves 1 to 3%, which is within the noise, for one more timer. It is not kept.
- **Feeding one follower a round late** would halve the packets while all are up. It saves nothing with a zone down, and makes commits wait for a robbed follower. Not built.

**The aim of 120% is missed.** It would take rounds of 16 ms in the large cluster alone, for 5 ms more on each event.
