# The faster engine, measured

## The problem

[247](247-the-new-engine-measured.md) missed every goal with a number, and the entries since then attack its costs one by one. This is their sum, against 3d76f26.
**`make bench` has 2.2 times the rate, at 42% of the CPU an event. The zone's goal is met at 40,000 a second in two runs of three. Every other goal with a number that we measured is still missed.**
No answer was wrong, and no run is left out. All are in `bench/results/faster-engine.jsonl`, with their commands.

## Method

As in 247: 32 cores of an AMD EPYC that ran nothing else, on a shared host, with the commits in turn for three rounds. Each sitting had a fresh machine.

| Sitting | New commit | What ran | Stolen in each round, s: old | New |
| --- | --- | --- | --- | --- |
| 1 | 88c08e8f | Three nodes | 2, 5, 3 | 1, 7, 5 |
| 2 | 88c08e8f | The zone | 24 | 3, 217, 54 |
| 3 | e9827f42 | Three nodes, and the peers | 10, 1, 1 | 3, 6, 3 |

Time ran short, so the old commit lost a zone only once, and ran only `make bench` in the third sitting. The peers have one round.
Three nodes and the load share all cores without TLS, and each commit makes its own load, so the rates include the load's gains ([255](255-one-clients-ceiling.md)). Phases last 2 to 10 s, on nearly empty stores. Ids are random, except in `make bench`.
The lone caller, the hot actor and the states of 2 kB ran on one cluster, in that order.

## Three nodes

| | 1: 3d76f26 | 1: 88c08e8f | 3: 3d76f26 | 3: e9827f42 | Goal |
| --- | --- | --- | --- | --- | --- |
| `make bench`, saturated: thousands a second | 99, 102, 107 | 165, 166, 191 | 98, 106, 110 | 225, 238, 242 | 300, **missed** |
| CPU an event, µs | 231, 222, 213 | 98, 101, 97 | 231, 214, 210 | 93, 90, 89 | 70, **missed** |
| p50, ms | 16.8, 17.0, 16.5 | 26, 28, 28 | 17.0, 17.3, 16.5 | 26, 28, 28 |  |
| p99, ms | 105, 74, 61 | 647, 457, 473 | 144, 62, 63 | 155, 67, 67 |  |
| From a fee to its charge: p99, ms | 75, 50, 38 | 1,130; 1,163; 471 | 123, 38, 40 | 117, 45, 46 |  |
| `make bench`, at 20,000 a second: p50, ms | 5.2, 4.9, 4.6 | 3.5, 3.8, 3.5 | 5.0, 4.9, 4.5 | 4.0, 3.5, 3.6 |  |
| p99, ms | 11.5, 9.5, 10.3 | 7.6, 8.1, 8.6 | 9.9, 10.0, 8.9 | 9.2, 7.3, 7.9 |  |
| CPU an event, µs | 436, 414, 393 | 308, 313, 307 | 415, 417, 393 | 314, 309, 307 |  |
| Saturated with `--window 32768`: thousands a second | 106, 101, 107 | 164, 188, 153 | not run | 247, 247, 259 |  |
| CPU an event, µs | 205, 215, 209 | 98, 93, 100 | not run | 86, 88, 85 |  |
| p99, ms | 48, 57, 60 | 1,622; 926; 1,425 | not run | 231, 200, 236 |  |
| From a fee to its charge: p99, ms | 32, 36, 37 | 1,458; 922; 1,270 | not run | 138, 131, 143 |  |
| States of 2 kB: thousands a second | 43, 50, 45 | 122, 125, 126 | not run | 140, 143, 140 |  |
| CPU an event, µs | 352, 334, 333 | 129, 132, 128 | not run | 133, 126, 123 | 100, **missed** |
| p99, ms | 623; 1,794; 1,843 | 532, 522, 541 | not run | 110, 106, 133 |  |
| One hot actor: thousands a second | 36, 35, 36 | 74, 68, 71 | not run | 73, 75, 78 | 100, **missed** |
| A lone caller: p50, ms | 1.24, 1.42, 1.15 | 1.15, 1.25, 1.18 | not run | 1.14, 1.11, 1.04 | No longer, met |

**The first sitting found a stall:** the saturated p99 was six times the old commit's. [295](295-an-eviction-for-nobody.md) has its cause and its fix, and the third sitting no longer shows it. Other changes landed between the two as well.
That entry has over 300,000 a second at under 70 µs, on another machine and without the old commit beside it. These runs did not repeat that, so we count both goals as missed.

**Still worse than before:** the wait at saturation. Its median is 28 ms against 17, and with the wide window its p99 is four times the old one. The new load keeps more events under way, at over twice the rate. At a fixed 20,000 a second the waits are shorter.

## Losing a zone

Nine nodes of three cores, with TLS; one zone of three is frozen for 22 s of 50. Cells are the p99 of the median second and of the worst, in ms. The goals are 25 and 100, and no wait of over 2 s.

| Rate | Commit | Stolen, s | Before | Zone down | Back | Longest wait, ms | CPU an event, µs | Goal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 40,000 | 3d76f26 | 23 | 117 / 2,425 | 78 / 114 | 860 / 2,032 | 4,358 | 419 | Missed |
| 40,000 | 88c08e8f | 2 | 11 / 14 | 18 / 25 | 11 / 48 | 1,696 | 293 | **Met** |
| 40,000 | 88c08e8f | 88 | 23 / 50 | 32 / 73 | 22 / 78 | 1,802 | 298 | Missed |
| 40,000 | 88c08e8f | 6 | 11 / 15 | 18 / 41 | 13 / 36 | 1,688 | 297 | **Met** |
| 100,000 | 88c08e8f | 1 | 20 / 26 | 44 / 58 | 84 / 229 | 2,261 | 155 | Missed |
| 100,000 | 88c08e8f | 128 | 54 / 272 | 383 / 614 | 142 / 1,589 | 4,112 | unknown | Missed |
| 100,000 | 88c08e8f | 47 | 32 / 39 | 56 / 89 | 73 / 453 | 3,375 | 159 | Missed |

Every event was sent, where 247 left 1.6 million unsent at 100,000. The tails follow the stolen time, but the quiet run at 100,000 misses too.
The noisiest run reported no CPU figure, and took 219 s with its set-up and clean-up, where the others took 90. We kept no logs, and do not know why.
These runs are from before the fix of 295. A fourth sitting repeated 100,000 a second with it, in turn with 88c08e8f; it is not in the file of results. **All missed,** with nothing wrong or unsent.

| Commit | Before | Zone down | Back | Longest wait, ms | CPU an event, µs |
| --- | --- | --- | --- | --- | --- |
| 88c08e8f | 66 / 102 | 114 / 210 | 116 / 430 | 3,490 | 160 |
| 88c08e8f | 18 / 27 | 44 / 58 | 420 / 1,278 | 1,950 | 137 |
| 88c08e8f | 20 / 25 | 45 / 51 | 190 / 1,851 | 3,670 | 138 |
| 8bafa7f8 | 20 / 24 | 45 / 70 | 73 / 1,311 | 2,851 | 146 |
| 8bafa7f8 | 19 / 23 | 46 / 71 | 65 / 782 | 1,933 | 151 |
| 8bafa7f8 | 19 / 24 | 42 / 46 | 313 / 991 | 2,015 | 134 |

The host was quiet, so the return's waits of a second are ours. We have not traced them.

## Against PostgreSQL

`SECS=4 bench/compare.sh postgres batching` at e9827f42, once, with 1 s stolen.

| Thousands a second | Keelhaul | PostgreSQL | Times that | Goal |
| --- | --- | --- | --- | --- |
| Plain HTTP: uniform | 81 | 16.5 | 4.9 | 8, **missed** |
| Zipf | 53 | 6.5 | 8.1 | 12, **missed** |
| Go client, against batching: uniform | 211 | 148 | 1.4 | |
| Zipf | 197 | 75 | 2.6 | |
| Hot | 60 | 38 | 1.6 | |

**Do not trust the last two ratios.** The peer had 151 to 166 and 53 to 66 in 247, and we do not know why it was slower here. Against the best of those they would be 1.2 and 0.9.

## Not measured

The whole load over 40 million actors, a deep store's rate, twelve light nodes, mail to and from one actor, and Restate. Repeating the first sitting took the time that was left. We took no profile, so this entry does not explain the misses.
