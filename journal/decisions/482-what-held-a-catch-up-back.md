# What held a catch-up back

## The problem

After 90 s away at half of the target, a node took 51 to 85 s to catch up, where its disk allows about 11. [364](364-where-the-time-goes-at-full-size.md) blamed the leaders' throttle.

**That was wrong at that load.** The throttle begins at 60% of the processors, and the survivors' counters show 40 to 57%. The one returning node that we read was under 50% busy, and fetched 43 MB/s at best.
It fetched four pieces at a time, whatever its size, and each goes through a call, a sync and its applying in turn. A profile gives 23 ms of CPU for each MB there, and 6 on the leaders.

The throttle did fail the other way. A survivor with a quarter of its time stolen never reached 60%, so it served 40 MB/s while it refused its own clients.

## The changes

- A node fetches a piece for each core, from 4 to 16.
- A leader reads a piece in slices of idle time. It had read each without a pause, for about 3 ms.
- An overloaded node throttles its copies, however little processor time it gets.

Three nodes of 8 cores on one machine, at 90,000 a second with TLS. One was frozen for 14 s, and the others were 66 to 72% busy. Three alternating runs, with no wrong answer.

| | MB fetched in the first 5 s | The median second's p99 in the ten after the return, ms | The worst |
| --- | --- | --- | --- |
| Before | 380, 362, 373 | 24, 23, 28 | 52, 59, 51 |
| The first two changes | 493, 487, 478 | 34, 26, 32 | 60, 51, 46 |

So it is 30% faster, and perhaps a few ms worse meanwhile. We did not time the two apart. The first run before had waits of 2 s during the outage, for a cause that we do not know. The third change is tested only under virtual time.
The throttle now binds there, at 2.5 times the survivors' writes. **The limit of 11 s is missed,** and at full size it is not measured. There the returning node wrote over four bytes to its disk for each that it fetched, so the disk allows nearer 25 s.

## Giving shards back to a robbed node

That survivor had also been given eleven shards in nine seconds. With half of its shards gone it no longer stood out as robbed, so within a minute its speed was believed whole.
A node now regains speed only as far as its threads show, against the median node's, if they wait enough to do harm. Our first form lacked that condition, and kept shards for good from an idle node, whose few moments of work each wait for a wake-up. This is tested by a transcript, and we could not replay the real run, which did not record that figure.
