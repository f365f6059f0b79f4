# The final figures on one machine

Commit `736e9e57`, on a quiet 32-core machine. [Performance](../../docs/performance.md) has the tables, and [final.jsonl](../../bench/results/final.jsonl) every run.
No answer was wrong. **Every target for one machine is missed.** This entry says where the time goes.

## The whole load: p99 of 0.13 to 3.7 s, against 25 ms

The rate held in all three runs. An event costs 283 to 292 µs, so the nodes keep 23 of their 26 cores busy. Syncs took 1.2 to 1.5 ms on average, and at most 0.11% took over 16 ms.
Five seconds of one node in each run, taken together:

| Goroutines | Share | Of the whole |
| --- | --- | --- |
| Applying entries | 27% | Inserting into the write buffer 12%, the journal's own work 11% |
| Turns | 24% | Screening a send's id 9%, running the handler 7% |
| Compaction; flushes; writing the tables of both | 17%; 4%; 5% | |
| The collector; the scheduler | 4%; 4% | |
| HTTP; timers; connections between nodes | 4%; 3%; 4% | |

Point reads of the store, which are part of those, come to 17%. They were 10% in [88](88-the-whole-load-on-one-machine.md). We suspect the [partitions](124-partitions-that-expire-whole.md), in which an id may be in four places, but have not shown it.
The store thus still takes over half of the processors. Neither [a log of our own](120-a-log-of-our-own.md) nor the partitions changed that here: in these minutes nothing expires.

The earlier figure was 123 ms, with a fifth of the padding, on another machine, over 15 minutes. **We did not run the old code beside this one, so a regression is not ruled out.**
The worst seconds come in spells, which in the third run were 10 to 15 s apart. The queue's limit on the rate while compaction is behind could do that; we did not record whether it acted.

## A full store: 61 to 69% of an empty one, against 80

An event costs 153 to 161 µs in the full store and 96 to 108 in the empty one. We took no profile of these runs; [124](124-partitions-that-expire-whole.md#what-is-left) has one of the store alone.
That entry found 96 to 101% on two cores, and [120](120-a-log-of-our-own.md) 77 to 88% with a retention of 20 s. This store takes five times the rate of the first and keeps it for 70 s, and its empty rate is that of the first 12 s.

## Against PostgreSQL: 4.2 and 6.7 times, against 6 and 10

`d9d029f` had 4.7 and 7.0 in the same rounds. So **saturated plain HTTP has become 8% slower** with uniform keys, and 6% with Zipf's. The admission queue, the new log and much else lie between the two, and we did not find out which it is.
Four seconds of all three nodes:

| Goroutines | Uniform keys | Zipf |
| --- | --- | --- |
| Clients' connections: TLS, HTTP, the gateway | 31% | 26% |
| Applying entries | 26% | 21% |
| ... of which inserting into the write buffer | 20% | 14% |
| Turns | 15% | 16% |
| Connections between nodes | 11% | 15% |
| The scheduler | 5% | 10% |
| Flushes | 4% | 5% |
| The log | 4% | 5% |

Six times PostgreSQL would be 118 µs an event, where we take 166. All of the clients' connections are 51 of those. [138](138-designs-for-the-hop.md) has the designs that were tried.

## Twelve lightly loaded nodes: 2.4 and 2.8 floors, against 2 and 2

Against `d9d029f`, p99 went from 10.5 ms to 5.2, and CPU from 1,886 µs to 2,845. That is a trade: the old nodes worked in rounds of 4 ms, which [129](129-group-commit-across-shards.md) removed.
[128](128-where-an-event-goes.md) had 2,000 µs and 4.5 ms here with a timer slack of 1 ms, which `serve` does not set on eight cores or more, since it hurt busy nodes' tails. Its account of a light node is the profile; we took no new one.

## `make bench`

The first three rounds had the final code 6% below `d9d029f` at the median, within either's range. We ran three more, and give all six: 130,700 against 131,600 a second, which these runs cannot tell apart.

## A flood that the load cannot make

Reads now saturate at 29,000 to 40,000 a second, and the flood of three times that kept only 34 to 42%. But next to nothing was refused, and the light caller's median was 3 to 7 ms, where it is 36 to 54 in the other floods.
With twelve cores for the load in place of four, it made fewer requests still, 9,700 a second. Its cores were then 13 to 22% busy, and the nodes' 31%. So the limit is in the load, which starts a goroutine for each read that waits, up to 400,000.
We did not find the lock or queue at fault, and left the drill as it is. It fails, and until its load is mended we do not know what a flood of reads does to the nodes.

In the floods that send, timers were 5.4 to 7.1 s late at p99. A deadline is set when its event is made, and events wait for seconds with their callers, which may be all of it. Mail was under 0.2 s late.
