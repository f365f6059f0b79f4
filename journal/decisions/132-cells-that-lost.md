# Cells, and why we do not use them

**Problem.** At 267 events a second a node batches next to nothing: an event costs four writes to peers and two fsyncs. Each of 300 nodes shares its shards with six others.
We calculated that with *cells*, disjoint triples that keep the same shards, it would be 1.8 writes and 0.9 fsyncs, and 1.2 writes if one node hosted the whole cell.

**Result.** Cells with spread hosting saved little. One host for a cell saved a quarter of the CPU. Both broke limits in faults, so the placement stays as it was, and
**this work did not reach the targets for the tail or for CPU**. The raw runs are in [cells.jsonl](../../bench/results/cells.jsonl).

## Under a steady load

Twelve one-core virtual machines, 3,200 events a second, Zipf keys, TLS, 18 s a run, fresh data. No answer was wrong. *Writes* are those to peers; all counts are for one event.
A *storm* kills a host under that load and sends to 7,000 of its actors at once, so its longest wait includes the failover. The limit is 5 s. *Rebuilt* includes a grace of 3 s, and is for only 12 MiB.

First at `d92b101`, on three sets of machines, one run on each. The floor's p99 was 5.6, 4.6 and 6.4 ms. That code worked in [rounds](55-the-tail.md) only with over four peers, so we also forced them on.

| Layout | p99, ms | CPU, µs | Writes | Fsyncs | Storm, s | Rebuilt, s |
| --- | --- | --- | --- | --- | --- | --- |
| **Six peers** | 35, 30, 29 | 1,010-1,095 | 3.8-4.2 | 1.4-1.9 | 1.6, 0.7, 0.7 | 6.4-6.7 |
| Four peers | 40, 26, 31 | 1,039-1,182 | 4.6-4.7 | 2.3-2.4 | 4.3, 1.0, 1.0 | 6.2-6.4 |
| Cells | 28, 28, 31 | 1,017-1,140 | 4.2-4.4 | 2.3-2.4 | 3.4, 4.7, 2.9 | 6.4-7.0 |
| Cells, in rounds | 40, 20, 21 | 1,003-1,058 | 3.4-3.6 | 1.7-1.9 | | |
| Cells, one host | 39, 42, 43 | 866-920 | 2.9-3.5 | 1.7-2.1 | 7.6, 8.3 | 8.0-8.4 |
| Cells, one host, in rounds | 30, 37, 33 | 760-818 | 1.7-2.0 | 1.0-1.2 | | |

In those storms with one host, all its shards went to the same survivor. A real one would also have three times the actors.

Then leaders began to batch their entries, and we measured again at `66fb194`, with default settings. The floor was 4.7 ms. The last column is one run each of 30 nodes on six five-core machines, at 8,000 a second, with a floor of 6.9 ms.

| Layout | p99, ms | CPU, µs | Writes | Fsyncs | Five nodes a machine: p99, CPU |
| --- | --- | --- | --- | --- | --- |
| **Six peers** | 51, 41 | 1,097, 1,195 | 4.3, 4.2 | 2.2, 2.1 | 33, 1,346 |
| Six peers; each node hosts all of one copyset | 61, 43, 29 | 1,154-1,193 | 3.7-3.8 | 2.1 | 23, 1,207 |
| Cells | 34, 38 | 1,079, 1,122 | 3.8, 3.7 | 2.3, 2.2 | 20, 1,280 |
| Cells, one host | 49, 27 | 843, 809 | 1.8, 2.0 | 1.2, 1.3 | 18, 986 |

The second row was an attempt at a cell's batching without its risks. Its one storm took 6.0 s. Tails on these machines differ twofold between runs of one layout, but cells had the better p99 in most pairs, by up to 40%.

**Why the calculation was wrong.** It supposed that whatever shares a link shares a packet. But a batch gathers for at most 4 ms, in which a leader has little more than one entry, and its fellows' batches leave at other moments.
What batches is the rate at one *leader*, not at one link. That is why only the single host changes the counts.

## In faults

We built cells completely before we ran the overload drills on them (`0e06783`, last at `df12132`): founding, short cells for the remainder, five replicas, zones, growth, draining and repair.
In the planner's model 300 nodes were again all in pure cells after each of those. That was the wrong order of work. On a quiet eight-core machine, one run each, in seconds from the heal:

| Drill | Layout | Shards stranded | All served | Backlog answered |
| --- | --- | --- | --- | --- |
| `split-narrow` | **As it is**, with up to 16 peers at that size | 2.5% | 2.5 | 4 |
| | Six peers (a very busy machine) | 6.6% | 12 | 13 |
| | Cells | 10% | **39** | **41** |
| | Cells, and a gateway's window that counts the whole round trip (`fc8aa03`) | 10% | **29** | **30** |
| `split-starved` | **As it is** | 6.3% | 3.2 | 10 |
| | Cells | 25% | 7.9 | **60** |

The limit is 15. Two nodes that are cut off strand *all* the shards of their cell, and the whole backlog then returns to three nodes, none of which has a shard elsewhere. With narrow links the logs show
connections breaking and the shards losing their hosts again and again; we take it that the retries filled the links. A window that counts the round trip helped, and not enough.

## What we learnt

- A quarter of the CPU is there for whoever makes a concentrated host survive a heal. Even then it would be 800 to 1,000 µs on these machines, not 600.
- **Six peers are near that edge too.** The drill runs with 16, and with six it had 2 s to spare. Large clusters have six.
- The storm costs what the two or six heirs can take beside their own load, so fewer peers always cost there. Rebuilding did not depend on the layout, but there was little to copy.
- Looking at what one lost machine does showed a fault in the layout that we kept: see [134](134-three-machines-with-the-same-shards.md).
