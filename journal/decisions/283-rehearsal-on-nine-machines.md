# A rehearsal on nine machines

## The question, written beforehand

On one machine of 32 cores, nine nodes share one disk and loopback, each has three cores, and a zone is frozen and not cut off ([247](247-the-new-engine-measured.md)). That leaves three things which it cannot show:

1. What rate do nodes of 8 cores hold, each with a disk and a network of its own, on a store of tens of millions, and where does their CPU go?
2. What does a zone cost that is cut off for 90 s at that rate, and its return?
3. Is all that was acknowledged still there after a real loss of power, of one machine and of all?

The smallest cluster that answers them has nine nodes of 8 cores, since with three each zone is one node and no shard has a choice of survivors. Two more machines make the load.

## Method

Commit 359776f4, on virtual machines of a shared AMD EPYC host, with TLS, `--memory 16GiB` and 128 shards. A round trip takes 2 ms, through tunnels that take about a core of each node. A disk writes 320 to 400 MB/s, and has 24 GB free.
**The machines were noisy:** over half a minute, other tenants stole 0 to 52% of a machine's time, and nearly always over 10% of some machine's. Each figure is of one run.
The load is the Parcelwise mix by the Go client: 30M stored, 5M active by Zipf with at most 200 events a second each, random ids, and a tenth cold. The preload took 74 s.

## Answers

**1. The rate.** 250,000 a second, which is the target's rate for each core, was served for 15 s at 149 µs an event. But p50 was 21 ms and p99 467. The node that lost 31% of its time went on hosting.
The profile is flat: turns 24%, applying entries 18%, marking garbage 9%, system calls 9%, merges 5% and flushes 5%.

**2. The zone. Missed.** The rate rose from 50,000 to 150,000 in a minute, and a zone was cut off from the 84th second to the 174th.

| ms | p99 | Of the median second | Of the worst |
| --- | --- | --- | --- |
| All up | 52 | 35 | 1,057, the first |
| Zone down | 254 | 99 | 643 |
| Back | 721 | 179 | 1,663 |

The longest wait was 3.3 s, and an event cost 204 µs. None of 38 million answers was wrong.
The return was worse than the loss, for the 75 s that catching up took, although the returning nodes were mostly idle. Sends had a p99 of 565 ms where reads had 72, which points at waiting in the client.

**3. Power.** At 60,000 a second over 1M stored, one machine lost its power and its unsynced writes, and later all nine did, for 4 s. The longest waits were 2.5 and 9.6 s; a node took 2.6 s to open its folder.
All 3.7 million acknowledged events were there, and again after all nine lost their power a second time.

The cluster was held for 13 minutes, or 20 core-hours.

## A second question, written beforehand

The long, bad return showed only on these machines: in the model the outage is short, and the return costs tens of milliseconds. Four changes were made from its traces, and none has met it:
replicas catch up in order, the Go client lets a retry pass a full window, stolen time makes a node grey, and idle actors are packed.
Do they end it? That decides whether the full size is worth its cost yet. We repeat only the zone's run, on as many machines.

**Partly. The target is still missed.** This is dddbd119, once, with the cut from the 89th second to the 179th. These machines had older processors, without AVX-512, and up to 33% stolen, so the two runs are not a fair pair.

| ms | p99 | Of the median second | Of the worst |
| --- | --- | --- | --- |
| All up | 48 | 37 | 348, the first |
| Zone down | 360 | 79 | 1,212 |
| Back | 181 | 71 | 1,581 |

An event cost 212 µs, and none of 38 million answers was wrong. Catching up took 80 s. Four seconds of the return had a p99 over 500 ms, where 30 had before. They were not traced, nor were two in the outage.
**The longest wait grew to 4.3 s.** Reads waited 2.0 s at most, so we suspect the backlog of sends after the failover.
Hosting was moved 32 times before the cut, 20 of them during the preload. We have not checked that those moves helped.

## What it says of the full size

- With nothing failing, the median second's p99 was about 35 ms, and little better at half the rate. We have not told apart how much of that is stolen time, and how much ours.
- 150,000 a second on nine is 600,000 on 36, if nothing else grows. The survivors then had only 20 to 45% of their time idle.
- After 14 million events each, the nodes held up to 8.4 GB. The full size gives each node some 40 million, and three times as many stored actors, so it may not fit in 24 GB.
- Each load machine was 30 to 70% idle at 75,000 a second.

The two clusters took 34 core-hours in all.
