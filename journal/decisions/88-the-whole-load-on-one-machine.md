# The whole load on one machine

## The problem

A fresh cluster saturates at 140,000 events a second, so 80,000 looked safe. With 40 million actors stored
and 2 million active it is not: p99 was 92 s, 436 ms and 791 ms in three runs of 4.5 minutes, against a target of 25 ms.
[The figures](308-figures-of-earlier-engines.md#the-whole-load-on-one-machine-missed) come from `bench/full.sh`.

## What the profiles say

| Share of one node's CPU, late in the run | First run | Second | Third |
| --- | --- | --- | --- |
| Compaction | 15% | 37% | 35% |
| Taking turns | 57% | 25% | 24% |
| ... of which looking for the send's id | 48% | 14% | 14% |
| Opening tables for reads | 35% | under 9% | under 9% |
| Applying entries | under 14% | 13% | 12% |

An event costs 285 µs here and 166 µs in `make bench`. At 80,000 a second that is 23 of the nodes' 24 cores, so the
latency is a queue for the processors. Syncs took 3 ms on average. Each replica wrote 3.3 kB for an event, and kept about 140 bytes.

Two earlier choices were measured on small stores, and look worse on this one. [06](06-not-asking-the-store.md) lets an
actor with more than 128 rows ask the store for every id, which cost 7% there. [07](07-where-the-log-lives.md) found
that the layout hardly changes the CPU, when compaction took 21%.

The first run began with whatever compaction the preload had left undone, and collapsed. We infer a loop: a backlog makes
each read open more tables, and the reads take the processors that would clear the backlog. We did not record the read amplification, so that is not shown.

## What we tried

Six times the memory, in the second run. The CPU for an event did not move (284 against 285 µs), and the nodes used only 6.3 GiB of their 24.
Its better p99 may be due only to its smaller store.

Then a learned filter for ids, another shape for the tree, history in pages ([89](89-a-full-store.md)), and a gateway that heeds compaction's debt ([83](83-thirty-minutes-at-full-cpu.md)).
With all but the pages, the rate held for the whole 15 minutes at a p99 of 123 ms, and no send waited half a second.

## What is left

An event still costs 271 µs. Compaction is 25% of that, applying entries 24%, taking turns 18%, and the collector 6%. Reads of the store, which are part of
those, come to 10%. Syncs are not the tail: 0.14% took over 16 ms. With four times the memory compaction fell to 20%, but inserting into the larger write buffers rose from 14% to 21%, and
nothing was gained.

So the store still takes about half of the processors, at four rows an event on each of three replicas. Our reading is that the tail is the queue that forms whenever three nodes compact or collect at once; we have no trace that shows it.
What would change that is to write fewer rows: gather an actor's turns in memory, since the log already makes them durable, and hand them to the store sorted.
