# The simulator after the new store

A run that repeats has no collector, and may allocate 3 GiB. With the memtable, the sorted runs, indexes and erasure, seeds 28, 91, 94, 162 and 4081 passed that.
The cap, the seeds, the workload and the checks are as they were. Looking into it found three bugs besides the garbage.

## Garbage

Peak resident MiB, with the cap lifted for the measurement. Each change gives a seed another course, so a single figure may be off by a few hundred.

| After | 28 | 91 | 94 | 162 | 4081 |
| --- | --- | --- | --- | --- | --- |
| Copies of a file share its bytes (the first attempt, below) | 3,542 | 3,440 | 4,217 | 3,041 | 4,416 |
| Files in memory are counted pages, used again when the file is gone | 2,903 | 3,692 | 3,934 | 2,689 | 3,924 |
| Buffers of cursors, writers of runs, connections and Pebble's writers are used again; one list of tables for the debt | 2,724 | 2,593 | 2,911 | 2,185 | 3,016 |
| Likewise those of large values and of a snapshot's chunks | 2,508 | 2,584 | 2,550 | not run | 2,735 |

The changes within a row were not measured apart. What is left is flat: the largest part is the memtable's chunks, a tenth at most.
We did not recycle those, since readers keep rows of a frozen window without a lock, and a mistake would be a wrong answer.

## The first attempt corrupted the simulator's disks

It let a file's copy share a buffer that was only lent to the original, and was given to another file at its closing. Nodes then stopped with "malformed manifest".
Seed 94's flood of retries, and its 7.7 GB, were the outage that followed, and no spin. Pages replace both the loans and that sharing.

## Merges spun on a failed disk

Their loop ended only with its context, which another goroutine cancels. The simulator preempts nobody, so seed 155 took 9 GiB. The loop now looks at the failure itself.

## A lagging disk stood still behind the log's brake

Seed 9,000,004 broke the promise of 15 s in six courses of six, where it had passed 36 of 36. We listed the slow node's fsyncs with their callers.
Its log is 384 KiB, a snapshot was 170 to 290 KB of that, and each flush that freed some took seven or eight fsyncs in a row. The brake held for 3 to 7 s at a time, and what had gathered meanwhile put it on again.

| Each on top of those kept before | Courses that fail | Longest wait |
| --- | --- | --- |
| As it was | 6 of 6 | 17.8 to 20.8 s |
| The checkpointer does not wait for its flush, so an earlier one frees segments too; the log is synced beside the tables | 5 of 6 | up to 21.4 s |
| A bloated segment is checkpointed as it ends, and not after the next | 2 of 5 (the sixth met the spin) | up to 16.2 s |
| *Not kept:* no compaction begins while a hurried flush is being ingested. One had always begun just before. | 7 of 12 | 12.2 to 20.9 s |
| 32 tables are synced at once, and only the manifest's copy waits for them (measured with the row above) | 2 of 12 | 9.5 to 17.2 s |
| No compaction begins while the brake is on, unless the debt is large | 0 of 12 | 9.4 to 13.9 s |

The second row alone mended seed 9,000,079, which had failed in two courses of six.

## What is left

The margin is not wide: a tenth or so of the memory, and a second of the wait. Both have one more cause. With any index declared, [each of the 16,384 slices has a catalog](238-building-an-index.md).
In a cluster of six shards that is 150 KB a shard, over half of each of those snapshots, and every checksum reads it. One row for a range of slices would end that, but needs a new argument for splits, restores and recoveries.

## A crash in `make sabotage`

One test of test/sim died once, with "concurrent map writes" on a map that is local to a function of Pebble's. That looked like memory that our new code had corrupted. But `make sabotage` ran that test
in the simulator's own program, on all processors. Its edited Pebble has free lists without locks, and a flush now writes its tables side by side. The test has an ordinary program now. We found this by reading, and did not reproduce the crash.
