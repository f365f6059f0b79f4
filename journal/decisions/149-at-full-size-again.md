# At full size again

One sitting at `5fcb4a2`, after the work in entries 113 to 143. [Scale](308-figures-of-earlier-engines.md#the-latest-sitting) has the tables. This entry is about what they mean.

## How much is ours

The Go client's p99 at 300 nodes was 16.6 ms, where it had been 36. It would be wrong to claim that. Under 1% of the machines' time was stolen, against 6 to 11% in earlier sittings, so we ran `d9d029f` on the same machines, and it had 20.9 ms.
The code's gain is a fifth of the p99 and a third of the median, and perhaps more, since the old code ran with nothing stored and beside a lower floor. By plain HTTP the p99 went from 41.5 ms to 23.9.
A rehearsal on 12 machines with 10% stolen gave 39 ms. **So 25 ms is met on quiet machines, and not on noisy ones.**

## What is missed, and what is left

| Target | Result | The designs that were tried |
| --- | --- | --- |
| 600 µs an event | 1,224, from 1,369 | [Cells](132-cells-that-lost.md), [group commit](129-group-commit-across-shards.md), [fewer hand-offs](130-hand-offs-that-cost-nothing.md) |
| 2.5 times the floor, by the Go client | 3.4, from 5.7 | Those, and [a host chosen by health](133-the-healthiest-replica-hosts.md) |
| 4 times the floor, by plain HTTP | 5.1, from 11.2 | [Cheaper reads](137-cheap-reads.md), [datagrams and running to completion](138-designs-for-the-hop.md) |
| 25 ms on six eight-core machines | 39 to 41, from about 90 in another sitting | [A log of our own](120-a-log-of-our-own.md), [partitions by era](124-partitions-that-expire-whole.md) |

**The floor itself took 670 to 715 µs a commit**, so 600 cannot be had without sharing fsyncs and packets. Only one host for a whole cell did that, and it broke the heals.
We now make 2.3 fsyncs an event, where the old code's rounds made 1.1: we gave up that sharing for the lower latency.

| Share of the nodes' profile | 300 nodes | Six nodes |
| --- | --- | --- |
| System calls, and waking threads | 22% and 9% | 10% and 3% |
| Writing and syncing the log | 23% | |
| Applying entries | 12% | 29% |
| Searching the memtable, mostly in that | 8% | 16% |
| Turns | 9% | 16% |
| Compaction and flushes | 1% | 14% |
| The collector | 3% | 7% |

The rows overlap. At 300 nodes no function of ours stands out, and the cost is the kernel's. On six nodes it is still the rows: each event inserts about four into three memtables, and those machines were 61 to 67% busy.
[Fewer rows](124-partitions-that-expire-whole.md) is where we would look next, and the prototypes of that lost.

## The heals

All three are now within 15 s for every shard, and the short ones for their backlog and fees too. Several things changed at once, and one run each cannot divide the credit:
[callers share a slow node equally](114-shares-and-time-outs.md), slow machines host less, reads cost less, and the machines were quieter. The scenario itself is milder, since [no three machines share much now](134-three-machines-with-the-same-shards.md).

The long cut is near its limit, at 13.8 s. Its backlog drained at 63 to 69% of a saturation that was measured with no machine slowed and with uniform keys, so the comparison is a hard one, but the aim of 80% is missed.
