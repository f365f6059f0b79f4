# The new engine, measured

## The problem

Entries 214 to 235 rewrote the engine, and measured its steps apart. This is their sum, against 3d76f26 and our goals.
**An event costs about a third less CPU, a lone caller waits no longer, and every goal with a number that we measured is missed.** No run had a wrong answer, and none is left out. All but those of the last section are in `bench/results/new-engine.jsonl`.

## Method

As in [212](212-version-11-on-a-quiet-machine.md), the commits took turns on 32 cores of an AMD EPYC that ran nothing else, on a shared host, for three rounds with none to warm up. There were two sittings, each on a fresh machine.

| Sitting | New commit | Stolen in each round, s: old | New |
| --- | --- | --- | --- |
| 1 | babf44a0, which still has the [huge pages](223-huge-pages.md) | 13, 1, 1 | 1, 1, 4 |
| 2 | d0cb4cf3, which has not | 596, 22, 5 | 578, 95, 36 |

**The second was noisy**, and its rounds differ in length (37 to 303 s), so do not compare the sittings. Time ran short in it: the peers have two rounds, and the old commit lost a zone only once.
Phases are of 2 to 10 s, on nearly empty stores. Unless it says otherwise, three nodes and the load share all cores without TLS, each commit makes its own load, and ids are random, except in `make bench`.
The lone caller, the light load, the hot actor and the states of 2 kB ran on one cluster, in that order.

## Against the goals

| | Sitting | 3d76f26 | New | Goal |
| --- | --- | --- | --- | --- |
| `make bench` saturated: CPU an event, µs | 1 | 239, 204, 204 | 126, 123, 128 | 70, missed |
| Thousands a second | 1 | 94, 112, 112 | 118, 120, 114 | 300, missed |
| p99, ms | 1 | 69, 58, 60 | 30, 28, 34 | |
| That phase with random ids: CPU, µs | 1 | 230, 195, 197 | 123, 125, 120 | 70, missed |
| Thousands a second | 1 | 93, 112, 110 | 116, 114, 116 | 300, missed |
| p99, ms | 1 | 62, 52, 49 | 26, 30, 30 | |
| States of 2 kB: CPU, µs | 1 | 384, 296, 290 | 140, 139, 140 | 100, missed |
| Thousands a second | 1 | 44, 50, 56 | 108, 109, 104 | |
| One hot actor, thousands a second | 1 | 33, 37, 42 | 42, 41, 42 | 100, missed |
| A lone caller of the Go client: p50, ms | 1 | 1.37, 1.18, 1.19 | 1.18, 1.14, 1.15 | No longer, met |
| Plain HTTP at 200 a second: p50, ms | 1 | 2.30, 1.84, 1.80 | 1.86, 1.85, 1.92 | |
| p99, ms | 1 | 3.09, 2.32, 2.37 | 2.51, 2.54, 2.65 | |
| Plain HTTP, times PostgreSQL: uniform | 2 | 3.1, 3.1 | 4.4, 4.5 | 8, missed |
| Zipf | 2 | 6.5, 5.5 | 7.8, 6.0 | 12, missed |

The hot actor's ranges overlap, so we claim no gain in its rate. Light HTTP is within the old range, but a little slower than the old commit's two quiet runs; 400 requests a run cannot settle that.
**Not measured:** the whole load, a deep store, mail to and from one actor, twelve light nodes, and Restate. We took no profile, so this entry does not explain the misses.

## Is the load the limit?

| Saturated, random ids | Sitting | Thousands a second | CPU, µs | p99, ms | Fee to charge: p99, ms |
| --- | --- | --- | --- | --- | --- |
| One process, with its window of 8,192 | 1 | 116, 114, 116 | 123, 125, 120 | 26, 30, 30 | |
| A window of 32,768 | 1 | 117, 113, 108 | 116, 116, 122 | 21, 87, 31 | |
| Two processes (the worse p99) | 1 | 210, 209, 195 | not taken | 111, 99, 141 | |
| Four | 2 | 135, 165, 135 | 138, 118, 133 | 1,491, 1,139, 1,548 | 1,008, 750, 1,098 |
| Four, at 3d76f26 | 2 | 66, 103, 129 | 254, 196, 171 | 2,212, 2,376, 1,991 | 324, 668, 553 |

**The load's one process limits `make bench`, and its window does not.** A wider window changes nothing, and a second process nearly doubles the rate. The process takes 44 s of CPU in its 14 s, checks included; we did not find what holds it back.
We guessed that four processes would go further, and that deeper batches would make an event cheaper. Neither showed. These runs cannot say whether the host, the loss of huge pages or the deeper queue made four slower than two.
**One thing got worse:** under four processes, a fee takes longer to reach its account than it did, though at a higher rate of fees.

The hot actor is different. Its window is full (42,000 a second for 0.2 s), so its limit lies in the client or the nodes.

## Losing a zone

The setting and the cells are those of 212: the p99 of the median second and of the worst, in ms. The goals are 25 and 100 ms, and no wait of over 2 s. **Every run missed.**

| Rate | Commit | Round | Before | Zone down | Back | Longest wait, ms | CPU an event, µs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 40,000 | 3d76f26 | 1 | 187 / 1,663 | 120 / 1,090 | 1,786 / 2,425 | 4,227 | 438 |
| 40,000 | d0cb4cf3 | 1 | 24 / 25 | 55 / 69 | 57 / 121 | 1,974 | 357 |
| 40,000 | d0cb4cf3 | 2 | 15 / 18 | 50 / 91 | 80 / 164 | 1,802 | 350 |
| 40,000 | d0cb4cf3 | 3 | 20 / 27 | 36 / 90 | 32 / 118 | 1,868 | 345 |
| 100,000 | d0cb4cf3 | 1 | 3,867 / 5,243 | 11,403 / 12,648 | 16,908 / 19,661 | 21,234 | 224 |

At 40,000 the zone's return no longer costs seconds, as it did here and in all three runs of 212. The rate of 100,000 was not held even before the loss, and 1,617,946 events were never sent. That is one run, in the noisiest round.

## Two yardsticks mended

`bench/floor` no longer counts the lateness of Go's timers. Every earlier figure in floors used the old floor, and none has been taken again.

The PostgreSQL peer that batches is new. Before the rewrite, in one run of 2 s on a busy machine, the Go client had 0.6, 0.9 and 0.5 of its rate for uniform, Zipf and hot keys.
Now, by `SECS=4 bench/compare.sh postgres batching`, on 12 cores with TLS:

| Thousands a second | Keelhaul | PostgreSQL | Times that | 3d76f26 |
| --- | --- | --- | --- | --- |
| Go client, against batching: uniform | 154, 162 | 142, 130 | 1.1, 1.2 | not run |
| Zipf | 163, 172 | 166, 151 | 1.0, 1.1 | not run |
| Hot | 23, 30 | 66, 53 | **0.4, 0.6** | not run |
| Plain HTTP: uniform | 56, 77 | 12.9, 17.1 | 4.4, 4.5 | 40, 54, 49 |
| Zipf | 41, 42 | 5.3, 7.1 | 7.8, 6.0 | 34, 39, 35 |

The old nodes were driven by the new `bench/peers/run.sh`, and their ratios above use the same round's PostgreSQL. The Go client's load is one process here too, which may be what limits the first two rows.

## After the last fixes

`make bench` saturated, in two more sittings, each on a fresh machine. No answer was wrong.

| Sitting | | CPU an event, µs | Thousands a second | p99, ms | p99 at 20,000 a second |
| --- | --- | --- | --- | --- | --- |
| 3 | 3d76f26 | 227, 231, 209 | 101, 96, 109 | 70, 74, 61 | 10.2, 11.7, 9.3 |
| 3 | 95ec48a3 | 149, 147, 146 | 106, 108, 109 | 38, 41, 41 | 9.8, 8.7, 7.9 |
| 4 | 95ec48a3 | 141, 136, 141 | 116, 117, 113 | 52, 43, 32 | 8.4, 8.6, 8.8 |
| 4 | The same with huge pages | 135, 131, 133 | 113, 115, 113 | 61, 64, 31 | 7.5, 7.3, 7.7 |

That is more CPU than the first sitting's 123 to 128, and we suspected the loss of huge pages. They explain only 4%. The rest is the machine or the late fixes, which we have not told apart.
Huge pages again had the worse p99 at saturation, in two pairs of three, but the better one at a fixed rate in all three. So they deserve a trial on the zone's model.
