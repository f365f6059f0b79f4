# Merges that keep their pace

## The problem

At a million events a second on 36 machines, a node's sorted runs piled up from 11 to 35, and admission then slowed it to a fifth for minutes ([551](551-the-full-size-after-the-mends-of-overload.md)).
Its one merger used a quarter of a core, on a node that was 45% idle. We did not know what it waited for.

## What merging needs

With a zone down a node applies 125,000 events a second. Each adds 275 bytes to the runs, and has 395 rewritten in a young store ([491](491-a-memtable-by-hash.md)). So merges must write 49 MB a second.
One core merges about 145 MB a second here: 44% of that time is compression both ways, and 17% system calls. **That is a third of a core,** and by the engine's study nearly three times as much after a year.
Profiles of the 36 machines show 0.1 to 0.2 on most nodes while the runs piled up. Their disks were busy a fifth of the time. Neither the processors nor the device were short.

## The cause

One node of 8 cores and 4 GiB, with one replica, shows it in 40 s when it is saturated. We took five goroutine profiles a second, and counted where the merger stood.

| The merger, % of the time | Waits for a slice | For its pace | Behind a flush | Reads, syncs, saves | Runs |
| --- | --- | --- | --- | --- | --- |
| Saturated, before the brake | 52-76 | 4-15 | 2-6 | 6-15 | 6-19 |
| Braked, on cores that were half idle | 65-70 | 0-2 | 0-4 | 0-12 | 21-25 |

1. **The slices.** While requests queue, background work that is overdue is owed a third of a processor ([391](391-work-that-can-wait.md)). But it gets one slice of 1 ms in a round, and what a long round keeps from it is forgiven. That came to a tenth.
2. **The brake fed on itself.** It makes requests queue for credit, which the scheduler cannot tell from a queue for processors. So the merger stood back for the very requests that waited for it. That is the quarter of a core.
3. **A late flush held all other files to an eighth of its bytes** ([390](390-copies-that-no-write-waits-for.md)). That rule is for a short device. But a busy node's flushes are late for want of a processor, through most of their length.
   It hardly shows until 1 is mended. On the 36 machines Pebble's compactions also had only about 0.01 of a core, while gigabytes waited.

**Wrong guesses.** Syncs and saves took under 5%. Room and snapshots played no part. Our first run, at 110,000 a second and not quite saturated, showed no debt at all: it takes a standing queue, and not a rate.

## The changes

| | |
| --- | --- |
| L | Merges keep what they have earned and not written, up to three *slacks* of a quarter of a file. Beyond one they are late, and take no slices, but still keep to their pace. Compactions do the same when a debt is near, as flushes already did. |
| D | A flush times its writes and syncs. It holds others back only while those take over half of its writers' time. |
| P | Beyond two slacks, or in debt, several merges advance at once: one for each four cores. |

This is one saturated node of 2 GiB for 65 s, on 8 cores that it shared with its load, three spinning processes and other work. Each row is one run, so the rates are mostly noise. No answer was wrong.

| | Runs of the deepest kind, last 30 s | Braked, of 7 samples | Merged, MB/s | The merger waits for a slice; behind a flush, % |
| --- | --- | --- | --- | --- |
| None | 25-30 | 3 | 18 | 61; 3 |
| D alone | 23-28 | 3 | 20 | 68; 0 |
| L alone | 8-18, after 21 | 0 | 33 | 3; 25 |
| L and D | 10-13 | 0 | 34 | 21; 0 |
| All three | 8-12 | 0 | 25, at a lower rate of events | 16; 0 |

**P has shown no gain on processes.** Side by side with and without it, three times, nodes served 59.3, 58.7 and 64.7 thousand a second against 58.9, 59.0 and 65.4.
It is kept for the arithmetic above: one core is too little for a store of a year, or beside much stolen time. Its test has a slow merger. The simulator's nodes are too small to have a second one.

With 16 GiB, a disk that went from 11.6 to 6.7 GB free, and a snapshot open nearly throughout, a node took 100,000 events a second for 145 s. It had 6 to 13 runs, and no debt. That run had no baseline beside it.

### What it costs at half load

Three nodes with TLS on a separate machine of 32 cores, for 42 s. Its host stole most of the time in four runs of six, of which three timed out. This is the one clean pair.

| Before; after | µs an event | The median second's p99, ms | The run's p99, ms |
| --- | --- | --- | --- |
| Two cores a node, 23,000 a second | 155.7; 156.0 | 16.0; 17.7 | 18.3; 18.9 |
| Six cores a node, 70,000 a second | 127.2; 130.4 | 11.6; 13.1 | 18.4; 18.3 |

Single nodes of two cores at 25,000 a second, side by side on a busy machine, had a median second's p99 of 33, 30, 639 and 24 ms before, and 37, 28, 89 and 24 after. The third pair was disturbed.
So it may cost a tenth of the median second's p99, and that is not resolved. If it does, a larger slack is the first thing to try.

## The brake

A debt of n limits each core to 64,000/n² sends a second, and no fewer than 1,250. It was counted in runs. So the end of one merge of eight took it from the floor to no limit.
And a node can slow only what it hosts, which is a third of what it writes.

We closed that loop in virtual time, for 400 flushes, with a merger that is too slow and two thirds of the writes unbraked. A cell has the mean and the least share of the offered sends in 12 s, in %, and then the most runs. Most were run twice.

| The merger's KiB a second | 360 | 320 | 270 |
| --- | --- | --- | --- |
| A step for each run, as it was | 94-95, 31-45; 49 | 62-65, 22; 62 | 36, 22; 78 |
| The same, and a merge takes all of a tier's waiting runs | 94, 45; 46 | 55, 22; 56 | 37, 22; 88 |
| A step for each half of a merge | 100, 100; 44-54 | 71-74, 23; 73 | 41-43, 22; 82-92 |
| A step for each merge, from a debt of 3 on | 97, 71; 42-48 | 71-72, 45; 69 | 42-45, 22; 86-93 |
| **A step for each merge** | 100, 100; 45-49 | 81-82, 31-45; 86-91 | 56-57, 22; 107-112 |

The last is chosen: it moves by one step at a time, and the row above it would cut a node that does 20,000 a core to a third at its first step. **It buys that with up to half as many runs again,** when the device really is short. Wide merges gained nothing.

The brake is still a fixed curve, which knows neither the node's rate nor what the merges achieve. And a follower in debt still cannot slow its hosts. So it still reaches its floor if merges are a quarter too slow for long.

## Checks

`TestRewritingKeepsUpWhileRequestsQueue` has a standing queue in virtual time, and ran into debt before L, for merges and for compactions. Each of L, D and P has a sabotage.
The switches, the rig and the other brakes are in the history.
