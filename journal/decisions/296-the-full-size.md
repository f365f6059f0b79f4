# The full size

> This entry came from the snapshot `a5e2b22b` ([315](315-where-version-12-starts.md)). The run was of that snapshot's code, with `InOrderNew`.

## The questions, written beforehand

The model on 32 cores misses its target, and so did [nine machines](283-rehearsal-on-nine-machines.md). Neither can say what happens with four times the nodes, where a client's batches are split four times as thinly, 512 shards change host at once, and the slowest of 36 machines sets the tail.

1. Do 36 nodes of 8 cores take a million events a second over 400 million actors, through the loss of a zone and its return? If not, what rate holds, and what is in the way?
2. Is all that was acknowledged there after one of 36 machines loses its power, and after all do?
3. Does the new engine still meet the first target, 80,000 a second on 300 nodes, with its pause, storm and split? On 32 cores, 300 processes can take only a tenth of that load.

The target names 36 machines, so no smaller cluster answers the first. A load machine of 8 cores was 30 to 70% idle at 75,000 a second, so the load takes ten.
We also measure a bare replicated sync on the same machines, to tell their noise from ours.

## What happened

**Only the first question was put, and only half answered.** This is 817ea52a. [The manual](../../docs/performance.md#on-36-machines) has the method and the figures, and [312](312-why-the-full-size-did-not-heal.md) the causes.

- The bare sync had a p99 of 2.3 to 27 ms by machine, and about 3 on the median one.
- 400 million shipments were stored in a little over five minutes, at 1.3 million a second.
- A million a second was served with all up, but not with a zone down, and less still after its return. None of 435 million answers or 19 million totals was wrong.
- One load machine had 57% of its time stolen at the start, and ran up to 78 s behind. So the merged percentiles before the cut say little of the cluster. Next time, look at the load's machines first.
- Minutes after the run, two machines of one zone were taken away, for a reason that we were not told. Their processes had held at most 7 GiB of 32. Every shard went on serving, and had three replicas again when we looked.
- On the other 34 we tried 90,000 and 225,000 a second, for 15 s each. By load machine the p99 was 29 to 36 ms, and 34 to 42 with one at 561. So even those missed 25 ms.

We replaced the two machines, for a second loss of a zone at 600,000 a second. Our own work was then interrupted for over half an hour, and the cluster was closed as idle.
So that run, the losses of power and the 300 nodes were **not done**. The last real loss of power is that of [nine machines](283-rehearsal-on-nine-machines.md).

The machines cost 423 core-hours, and more than half of that was idle time, in this interruption and two shorter ones. The runs should have been one timetable, started at once, that needed nobody in between.
