# What the collector did to the tail

## The problem

With [rounds](250-a-busy-node-works-in-rounds.md), nine nodes took 100,000 events a second at a p50 of 9 ms and a p99 of 45, on under two thirds of their cores.
We ran one node on three cores at 22,000 a second, with one replica and its files in memory, under `gctrace`. Seconds with a collection had a p99 of 30 to 140 ms, and the others 14 to 24.
The collector took only 6% of the CPU, but marked for 50 to 490 ms at a time. On nine machines of eight cores, with 1.2 million idle actors each, marking and its write barrier took 13%.

There were two causes:

- **An idle actor was about eight objects,** and marking each misses the processor's cache.
- **A quarter of three processors is no whole one.** Go then marks on all of them in turns. We infer from its scheduler's rules that they often do so at once; we took no trace.

## The options

That node again, over 600,000 Zipf keys, for 14 s, one run each on a busy machine:

| | µs an event | p99, ms | The median second's | The worst second's |
| --- | --- | --- | --- | --- |
| As it was | 73 | 109 | 41 | 148 |
| **Four threads on the three cores** | 61 | 34 | 19 | 54 |
| `GOGC=400` | 62 | 87 | 17 | 122 |
| **Huge pages** | 62 | 59 | 40 | 75 |
| All three | 60 | 30 | 20 | 82 |

**One thread more** is kept for three and for six cores. [104](104-one-admission-queue.md) found that two or four threads on one core blind the admission queue. With four on three, a flood still halved its quantum,
and was served at 81,000 a second against 87,000. Nodes of one or two cores keep the problem.

**Huge pages** are back, from 2 GiB up. On the nine nodes at 100,000 a second they took 164 and 151 µs against 167 and 169, and the median second's p99 was 45 and 27 ms against 70 and 42.

**Packing** goes to the root. A host keeps 32,768 small idle actors as objects. Each further one becomes a record in a chunk of bytes, found by a map without pointers (`internal/journal/packed.go`).
The record has what the activation knew, and activating takes it out, so no argument of safety changes. To drop those actors would have been simpler, but then each costs a read of the store.
With all 600,000 actors touched, at 25,000 a second and `GOGC=300`:

| | Marking, ms | Objects in the heap | µs an event | p99, ms | The worst second's |
| --- | --- | --- | --- | --- | --- |
| Not packed | 376-596 | 14.8 million | 59 | 647 | 913 |
| **Packed** | 37-146 | 3.2 million | 59 | 118 | 191 |

The machine was much busier in these two runs, and the median second was the same in both, at 45 to 48 ms. An actor with a state of over 8 KiB, or that has scanned a collection, is not packed.

**`GOGC=300` was landed and taken out again,** by the commit "Leave GOGC alone again". With packing the collector took 0.5% of the CPU, and first touches of the larger heap took 12%.
