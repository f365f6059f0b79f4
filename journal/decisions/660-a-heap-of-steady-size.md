# A heap of steady size

## The questions, written beforehand

On 36 machines the long waits came in spells in which one host's heap grew by over a gigabyte ([575](575-the-long-waits-at-a-host-that-stalls.md), [603](603-the-rate-that-holds.md)). That was only a correlation.

1. On fresh machines, at the target's rate for each node, does a heap of steady size end those stalls?
2. Where does the processors' time go at the target's shape: a deep store, and a zone down?

One machine cannot give nine nodes eight cores and a disk each, and its memory has been used before. So two clusters of nine nodes and three loads run at the same time, one with the change and one without.
Then they swap builds, once their machines have given their memory back, so that neither build has the better machines.

## The cause

After each collection Go set the heap's next size to five times what was live at that instant. What is live swings by a memtable or two, so the size swung by gigabytes: down, when Go gave pages back, and up, when every allocation got a new page.
On these virtual machines a page that the guest has never used, or has freed, must come from the host. **That took 1.7 to 3.3 s a gigabyte on most of them, and 5 on our own,** against 0.15 for a page that the guest already has.
A node allocates 400 MB a second, so for some seconds a whole core's worth of faults fell on whichever goroutines allocated, with whatever locks they held.

## The options

| | |
| --- | --- |
| Touch all of `--memory` at the start | 40 s for 16 GiB, and a laptop loses gigabytes. Not built. |
| A fixed limit, with `GOGC=off` | Go gives pages back from 95% of a limit and fills it to 97%, so it would churn. Not built. |
| Map the whole heap, and touch its addresses ahead of Go | Go would not count those pages, which is [how huge pages passed `--memory`](../bugs/handlers/bug-huge-pages-outgrow-memory.md). Not built. |
| **Keep one size by setting `GOGC` after each collection. To grow, allocate pieces of 16 MiB, touch them by a system call, and drop them.** | Built: `internal/node/process/heap.go`. Go's limit counts every page. |

The heap grows only once it is under 3.3 times what is live, and to no more than Go would have filled. Each piece asks for huge pages only while it is touched, so the kernel never fills in what Go gives back. Four fifths of a busy node's heap were then huge.

## The answers

Old is 44ae621b, and new is that with the first form of the change. 100 million shipments were stored, and 250,000 events a second offered, with a zone cut off for 90 s. All were served, and no answer was wrong.
Before each run the first touch was timed again, and was as dear as on a new machine. Each cell has the first set of machines, and then the second. Latencies are of the median load.

| | Old | New |
| --- | --- | --- |
| Storing the population, s | 142; 142 | 115; 119 |
| All up: µs an event | 154; 168 | 144; 147 |
| The median second's p50, ms | 22; 22 | 14; 16 |
| Its p99 | 70; 76 | 54; 49 |
| The worst second's p99 | 319; 950 | 103; 79 |
| A zone down: µs an event | 120; 123 | 111; 120 |
| The median second's p99 | 87; 88 | **111; 92** |
| Back: µs an event | 167; 177 | 160; 168 |
| The median second's p99 | 115; 91 | 88; 81 |
| A survivor's page faults in 190 s, thousands | 651; 903 | 69; 68 |
| Spells with a p99 over 250 ms, the cut's own aside | 9; 10 | 4; 6 |
| The longest wait, s | 3.3; 2.1 | **32; 5.2** |
| Survivors' resident memory at the end, GB | 11.8 to 15.4 | 10.9 to 14.7 |

**1. It halves the number of stalls, and does not end them. The two worst were in the new code's runs.** Of the old code's 19 spells, 18 began while some node's memory grew, which was so in half of all seconds. The two worst began otherwise:

- One survivor's device fell to 30 to 70 MB a second for 22 s, with syncs of 150 to 900 ms. With a zone down, a third of all commits need that disk. The mean batch of a second took under 0.9 s there, and yet ordered sends waited 32 s.
- One machine ran at half its speed for 25 s, with a tenth of its time stolen. It shed its 22 shards at one a second. Six seconds into that its heap began to grow, and touching took a whole core from it until the end.

**2. The profile is flat.** With a zone down: lanes 32% (receipts 5, activation 5, the handler 6, making rows 7), merges 10, applying 10, the gateway 9, flushes 7, answers 5, Raft's groups 4.
Across those, allocating takes 10, and writing files 5, since the kernel's cache gets its new pages at the same price. Collecting takes 1.

## What that run changed

- **Touching now takes a third of a core at most.** We first paced it by the rate of allocation, which made a young node collect 30 times in its first minute, and not 21.
- **A node that is cut off no longer rests.** It had given back its heap and its caches, and on its return it touched 3 GB again, and got no huge pages.

## What failed on the way

- We first took the pieces with the collector off, and then forced a collection. Go scales what it keeps by the ratio of its last two goals, so it at once gave back 150 MB of the 700 that we had touched.
- A collection that finds the pieces live would have grown the heap by five times those. The cycle of a growth is now no measure.

## What it costs, and what is left

- A young node collects more often until its heap has grown: 21 times in its first minute, against 15. A node under a short burst takes up to five times what is live, where it took only what it had allocated.
- After a rest, Go's pages lie scattered, and the heap grows back into small pages.
- Nodes under 1 GiB, other systems than Linux 5.14 or later, and nodes inside another program get no touching.
