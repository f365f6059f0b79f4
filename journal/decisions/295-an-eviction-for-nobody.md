# An eviction for nobody

## The problem

On a quiet machine, `make bench` saturated at 166,000 events a second with a p50 of 27 ms. But its p99 was 460 to 650 ms, the longest wait 0.9 to 2.0 s, and a fee took 470 to 1,160 ms to its charge.

## Finding it

We guessed that the busiest actors got too small a share. But that phase has uniform keys, and in samples of the client no actor had more than four messages waiting.
Eight cores did not show the tail, even with `GOMAXPROCS=32`. They did show a flush that began a second late, after the one before had left its window in memory.

A read that is open as a flush ends keeps [the window](222-a-memtable-that-keeps-each-row-once.md). At these rates the next window is by then over a quarter full, so the memtable counts as crowded, and the flusher evicts the old one at once.
That is meant for a backup's snapshot. It wrote all of a window of 179 MiB, for 1.1 to 3.0 s, even if the read had ended, and no flush could begin meanwhile.
So the memtable filled or the log's brake came on, and every commit of that node waited. In one run the brake held for 309 and 682 ms, and those seconds' longest sends took 338 and 721.

## Options

| | Verdict |
| --- | --- |
| Wait a moment before evicting | A read that is a little longer would still cost the whole file. Not built. |
| Evict beside the flush | Would help under a backup too, but still writes for nobody, and the table's rules forbid it. Not built. |
| **Stop once the last view has closed** | Chosen. It looks after each 64 KiB. |

## What it gained

`keelhaul bench local` on 32 shared cores, with timers around those waits in both builds. The runs are in their order, and no answer was wrong.

| | Before | After | Before | After |
| --- | --- | --- | --- | --- |
| Thousands a second | 162 | 312 | 257 | 334 |
| p50; p99, ms | 34; 162 | 22; 68 | 24; 138 | 20; 55 |
| Longest wait, ms | 721 | 156 | 442 | 122 |
| Fee to charge: p99, ms | 111 | 49 | 126 | 39 |
| CPU an event, µs | 70 | 65 | 75 | 63 |
| Evictions of over 60 ms | 6 | 0 | 9 | 0 |
| Longest wait at the brake or a full memtable, ms | 682 | under 60 | 341 | under 60 |

The machine was much busier during the first run, so only the second pair is fair. Neither run had a p99 as bad as the quiet machine's, and we have not repeated that one.

## What is left

A view that really stays open, as for a backup or a rebuild, still has its window written while the next flush waits. Near saturation that should stall a node in the same way. We have not measured it.
