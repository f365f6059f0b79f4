# Work that can wait

## The problem

A trace of the slowest 1% of sends found them waiting for a processor: behind the collector, flushes, merges and followers' applying. Nobody waits for the last three.
Two studies then disagreed. One wanted flushes to go first, since writes stall behind a late one. The other wanted them spread thin, since a burst overloads the node.

## What we tried

Each cluster had three nodes of two cores and 2 GiB, with TLS, on a machine of 32 cores. The load was 500,000 uniform keys with random ids, and a tenth of it went to 5 or 10 million stored actors.
Four variants ran side by side, on cores that changed from run to run, but on one disk. No answer was wrong. The collector had already been made short and rare.

| Change | What it is |
| --- | --- |
| Deadlines | Background slices are 250 µs, and stand back while requests queue, for 50 ms at most. A loop that is overdue is owed a third of a processor. Followers apply by the same queue. |
| Even flush | A flush lasts 70% of the time until the next. To keep the log's limit, flushes come 40% more often. |
| Slow merges | They earn 2 MiB a second besides their share of the writes, not 16, in bursts of 192 KiB, not 2 MiB. |
| Recycled chunks | A flushed window's memory goes to the next. It was 16% of all allocated bytes. |

These are three runs of 30 s each. Saturation was about 47,000 a second.

| | µs an event, at 23,000/s | The median second's p99, ms | The whole run's | µs, at 32,000/s | The median second's | The whole run's |
| --- | --- | --- | --- | --- | --- | --- |
| Neither | 183, 169, 178 | 35, 21, 30 | 76, 31, 46 | 134, 145, 136 | 32, 40, 32 | 168, 160, 118 |
| **Deadlines** | 182, 170, 180 | **29, 21, 26** | 104, 33, 37 | 137, 147, 137 | **28, 38, 31** | 189, 160, 119 |
| Even flush | 186, 172, 182 | 38, 20, 29 | 98, 36, 43 | 139, 146, 140 | 32, 39, 36 | 146, 168, 114 |
| Both | 188, 176, 184 | 30, 17, 25 | 97, 37, 49 | 140, 150, 143 | 31, 39, 33 | 279, 150, 120 |

An earlier series meant to offer two thirds of saturation, and offered all of it: we had taken that rate from another machine. So it shows only costs.

| Saturated | µs an event | Runs that a read may consult |
| --- | --- | --- |
| None of the four | 113, 96, 89 | 11 |
| All four | 113, 92, 87 | 20 to 22 |
| All but recycled chunks | 111, 88, 83 | 19 to 20 |
| All but followers' applying | 110, 92, 85 | 19 to 20 |

## The choice

- **Deadlines are kept.** They take about a tenth off the median second's p99, for about 1 µs. They were no worse in any of six runs by that measure, and did nothing for the whole run's p99. The study had expected half.
  Background work also gets a slice a round for each two cores now, where a node of any size had one.
- **A flush goes first when it is late, and is otherwise spread as before,** over a quarter of its bytes of log ([390](390-copies-that-no-write-waits-for.md)).
  The even flush cost 3 µs and gained nothing that we could see. Its first form also made saturated writes wait for up to 1.2 s in a run, against 0.1 without it. It probably fell behind in its slices, and hurried too late; the table has its second form, in which a late flush waits for no slice.
- **Slow merges are not kept.** They seem to save 5 µs, but only put the work off: reads had nearly twice as many runs to consult.
- **Recycled chunks are not kept.** They saved no CPU, and perhaps cost some, since a read of the frozen window must then hold a lock and copy. And a caller that kept an iterator's bytes too long would read another row's.
  We looked for such a caller by poisoning those bytes, in the tests of the journal, the host and the directory and in 12 simulated runs, and found none.

The three are in the history, with the rig that compared them.

## What stands in the way

The whole run's p99 is three to five times the median second's, and it moved together in all four clusters of a run. So a few seconds decide it, and they probably come from what the clusters shared, which was the disk.
That may also have hidden a gain of the even flush. The next measurement should give each node a device, as the runs on separate machines do.

`bench/deep.sh` has run only at a tenth of its size, on a busy machine: 2 million stored and 20,000 aged shipments, which made 447 MiB on nodes of 256. No answer was wrong, and its rates there mean nothing.
