# Trying the archive

[The archive](420-one-archive-of-the-logs.md) was tried on real processes and SeaweedFS, by a tester who had written none of it. All ran on four cores that other tests shared.

## The judge

Six clients sent fees with random ids to 300 shipments, a few of them far busier than the rest, and noted when each was sent and acknowledged. Then every node was killed, and a cut restored on new ones.

1. Each account's charges must equal its shipments' fees, in count and in cents.
2. Every fee acknowledged before the cut's first time must be there, and none that was sent after its second.
3. The lost and unanswered fees are sent again, with 300 others. The totals must then be those of all that were ever sent.

**All 20 restores passed.** Where the bucket was well and the cut was `latest`, the lost fees spanned 0.2 to 1.0 s. The aim is 2 s.

| Trial | Outcome |
| --- | --- |
| Growth from 3 to 6 nodes, and a frozen zone, at 1,600 events a second | New cuts within 1.4 s. |
| A drain and a restart while the bucket was dead | Four of six shards needed new bases, as 420 foresees. |
| `restore` killed twice, and run again | Right. |
| The bucket frozen for 140 s, on disks of 300 MiB, with messages of 100 KB | No send was refused, and 121 MiB or more stayed free. All four logs were dropped, and a cut came 3.9 s after the thaw. |
| Up to 96 shards, with random kills, freezes, outages, prunings, backups and restarts of the archive | Each restored cluster was archived and lost in its turn. |
| Bases every 10 s of states of 1 MB, on nodes of 256 MiB | The peak rose from 203 to 216 MiB. |
| A payment provider, and restores that lost 0.7, 6 and 10 s | After the manual's steps, it had taken from all 20 accounts exactly what they owed. `archive lost` listed 109 calls, all of which it had had. |
| 68 times an object that was missing, changed, empty or replaced by another | An error that names it, or the same backup as before. Without its newest record, an archive gives the cut before, and says how old that is. |
| An erasure | `archive lost` listed it. Its text was in the archive before the pruning, and not after. |
| A forced recovery from one node of three | A cut after 2.2 s, with the files of a backup. A cut from before had every acknowledged fee. |
| A cluster held at version 12 | `archive start` is refused and writes nothing, until the last node is upgraded. |

## What was mended

- After `archive stop`, `archive start` took a cut from before for its first, although the new bases were still due.
- A cut that was pruned while it was being read made the archive "damaged".
- The stories compared only a cut's rows with a backup's. Now they compare the settings too, with a service's hold and a changed retention.

## Memory

`TestEverythingAtOnce/256MiB` had failed with the archive's code. The budget set aside 32 MiB for the executable, and the rest came out of the margin for bursts.

| Parcelwise | Its file | Resident of that, under load | The test's worst node, in each run |
| --- | --- | --- | --- |
| Without the archive | 60 MB | 35 MiB | 247, 240, 225, 240 MiB |
| With it | 77 MB | 40 MiB | 265 MiB, in the one run of 420 |
| Without Amazon's client for S3 | 70 MB | 39 MiB | **280**, 246 MiB |
| And with 40 MiB set aside | | | 230, 231, 245 MiB |

Dropping that client was the first guess, and gained only 1 MiB of memory. Setting aside 40 MiB takes 8 from Go's limit, and on a node of 256 MiB from the store's cache.
These are few runs, and 4 MiB cannot explain a peak of 280: the load average was near 200, and [a starved collector](117-a-margin-for-memory.md) has passed the limit before. The margin is back to what it was, and no wider. A program that is much larger than Parcelwise still eats into it.

## A wrong guess, and what is left

At first the accounts' payments did not add up, although none was too high. The tester's provider had not marked its receipts as JSON, so the accounts rightly counted them as unconfirmed.

**The cost in the zone test is still not measured,** since the quiet machine was taken at each of four tries. Nor was Amazon's own S3 tried, or an outage of six hours on real processes.
