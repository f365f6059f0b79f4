# The first target on this engine

## The questions, written beforehand

The brief's own case is 300 nodes at 80,000 events a second. It was last run on separate machines [before the engine was replaced](308-figures-of-earlier-engines.md#the-latest-sitting).
On 32 cores, 300 processes are saturated by 6,000 a second, so their heal of 10 to 14 s may be no more than a lack of cores. And no test on one machine can lose unsynced writes. That leaves:

1. Does this engine hold 80,000 a second on 300 nodes at a p99 of 25 ms?
2. Under that load, what do a pause, a storm and a split of 170 and 130 cost, with and without zones that match the cut? Is the heal within 5 s?
3. On version 13's files, is all that was acknowledged there after a real loss of power, of one machine and of all?

The earlier run kept 300 cores 60% busy, and a heal needs some slack, so fewer cores would again measure starvation. We use its layout: 60 machines of five cores. Four more make the load, and one observes.
The same machines answer the third question, which then needs no cluster of its own. `bench/machines/many.sh` is each machine's part.

## The answers

This is 780bf0fa, with TLS, 4,096 shards and no setting but `--memory 1GiB`. Each figure is of one run. **No answer was wrong,** among 41.6 million events and in the four drills' histories.
A round trip took 3 ms, through tunnels on the same cores. A bare replicated sync had a p99 of 5.4 ms on the median machine, and 31 on the worst. Other tenants took 4% of the median machine's time, and 56% of the worst's. The median machine was a third idle.

**1. The rate is held, and the p99 is missed.** With 40 million actors stored and no fault, the median second had a p50 of 13 ms and a p99 of 47. An event cost 1,470 µs over the whole run.
The old engine had a p99 of 17 ms at 1,224 µs on quiet machines, and of 31 to 39 ms on machines like these. So **at this light load a node, the new engine may be the worse.** We did not run the old one beside it.

One suspect: **in a minute with no fault, nodes gave up 1,537 shards,** most of them on machines with under 5% stolen. A node hosted between 0 and 26 shards, where 14 is even. We have not measured what a move costs the p99.

**2. The faults.** The load stayed at 80,000 a second.

| | Longest wait of a displaced actor | The others' p99, ms: before; during (aim 50) | Also |
| --- | --- | --- | --- |
| A pause of 3 s | 0.87 s | 34; 67 | Nobody else was taken for dead. The woken host ran 85 turns that it could not save. |
| The split, across three zones | 1.3 s | 33; 59 | It stranded 40% of the shards. The smaller side stopped after 4.0 s. Every shard had served **5.6 s after the heal,** and the backlog was gone after 6. |
| The split, between two zones that match it | 0.96 s | 32; 127 | No shard was stranded. In the load, the longest wait was 2.4 s. |

So the heal's 10 to 14 s on one machine were mostly its lack of cores. The aim of 5 s is still missed. The aim of no wait over 0.5 s is missed too, and some sends took that long with no fault.

**The storm is void.** Our script names its victim beforehand, and that node's machine had just been robbed, so it had given up all its shards. The drill's volley had no actor, and it reported its targets as met. It now fails in that case.
The nearest thing that we measured is the loss of a whole machine, below.

**3. Power.** This was the cluster of two zones, with 4 million actors stored. The disks dropped all unsynced writes, and each machine came back with a new boot id after 4 s.

| Lost | The longest wait in the load | Afterwards |
| --- | --- | --- |
| One machine, whose five nodes hosted 94 shards | 0.59 s | The worst second's p99 was 110 ms. |
| All 60 | 13.8 s | The p99 was as before 16 s after the cut. Nobody had to vouch. |

At the end, `keelhaul bench check` found all that had been acknowledged, in 1.7 million actors.

Before the borrowing, a rehearsal in namespaces found that a node needs two ports. It also missed the split's limits, since its twelve nodes were cut six to six, which leaves no majority.
The cluster was held for 16 minutes, or 92 core-hours.
