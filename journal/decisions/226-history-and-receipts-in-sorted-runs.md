# History and receipts in sorted runs

## The problem

An event cost a replica 32 µs in an empty store, and 73 µs in a deep one, of which compaction took 37. Each turn adds a row of history and a receipt, in the order of its actor.
So new rows fall evenly among the old, and a levelled tree rewrites a whole level to add to it. These rows are hardly ever replaced, so the rewriting frees nothing.

## Options

The first four are from a model of one replica, with sizes a sixteenth of the full load's.

| Layout | µs an event | Why, or why not |
| --- | --- | --- |
| Rows in Pebble | 45 | |
| The same, sorted in a write-back table | 27 | Built too, but it does nothing for depth. |
| History in a log for each shard, with pointers back | 14.4 | Snapshots, backups, splits and erasure would each need a new form. |
| Runs inside Pebble, under keys that begin with the run's number | 14.1 | See below. |
| **Runs in files of their own** | | Chosen. |

Inside Pebble, a run would be pages packed into rows, with our merges, filters and deletions on top of its blocks, indexes and manifest. It would keep only the files for us.
So `internal/storage/runs` writes its own, and Pebble keeps the list of them. We did not build both, so that choice is reasoned and not measured.

## What it does

- **A run is pieces, and a piece is a span of a file.** Expiry, a dropped replica and a merge's progress are all one operation, which cuts a span out of the pieces. There are no range tombstones.
- **A merge goes a file at a time, into its oldest input.** Every step leaves whole runs, so it needs room for a few files, yields to smaller merges, and has no state to recover.
- **Eight runs of history make one, and four of ids.** With 12.6 million receipts, on one busy core:

  | Runs merged at once | Runs at worst | To write a row | To merge it, in all | A new key, among all actors |
  | --- | --- | --- | --- | --- |
  | 4 | 9 | 0.33 µs, 67 bytes | 0.37 µs, 112 bytes | 3.6 µs |
  | 8 | 14 | 0.35 µs, 67 bytes | 0.24 µs, 58 bytes | 5.7 µs |

- **Merges earn their bytes from the bytes logged,** each merge under way a quarter, and 16 MiB a second besides. One that is too slow is joined by the next, so the pace rises by itself. Runs that pile up all the same count as debt, which slows admission.
- **The list of files rides on the next flush.** A merge changes no row, so readers can have its files before the list is saved. To save each step would give Pebble a table in level 0 each time, and that depth is what admission takes for debt.
- **A snapshot's rows join the oldest run,** since they replace their span in all.
- **An earlier release's rows are adopted in the background.** To leave them in Pebble for good would cost each new id a search there, and each purge a second way.
- **A purge rewrites only the files that have a dead row in its spans.**

## What it gained

Three saturated nodes with 1 GiB each on a 32-core machine, for 35 s from empty: 500,000 even keys and random ids, by `bench/full.sh hold`. Both sides have the write-back table.
Three alternating runs, of "Wire the sorted runs into the disk" and of the commit before the runs. Other tenants disturbed the first of each.

| | CPU an event, all nodes | Events/s | p99 | Slowest full second |
| --- | --- | --- | --- | --- |
| In Pebble | 230, 226, 227 µs | 77k, 89k, 88k | 524, 502, 606 ms | 31k, 37k, 27k |
| In runs | 212, 195, 200 µs | 77k, 107k, 106k | 1,028, 174, 157 ms | 11k, 98k, 78k |

In a profile of two seconds, Pebble's compaction took 7 to 12% of a node before, and did not show after. Merges took up to 5%. In the two undisturbed runs, the last ten seconds had 97 and 99% of the rate of the first ten.
That store holds only 3.7 million events, or 1.2 GB a node. **The aim of 85% on a deep store is therefore not shown,** and nor is 14 µs a replica. The pacing was not measured apart from the runs.

`BenchmarkFullStore/deep` has a store of 8 MiB of memory, in which making tiny files costs much. One run each, on a busy machine:

| | µs an event, empty; full | Bytes written to files, for each event |
| --- | --- | --- |
| Pebble alone | 39; 71 | 2,543 |
| With the write-back table | 34; 77 | 1,778 |
| And runs | 39; 69 | 1,157 |

So there it saves bytes and little time. A fifth of what is left is Pebble compacting heads and timers, and an eighth is filters that do not fit in the cache.

## What went wrong

- **A debt that nothing would pay.** Each save of the list deletes old numbers and adds new ones, so its tables make stairs in level 0. Pebble counted 17 sublevels and saw no cause to compact, while admission took them for debt and slowed mail to 17 a second. The debt is now the most tables over one key.
- **Rewriting under a snapshot filled the disks.** We had let a step take half of what was free, since it frees as much a moment later. But a backup's snapshot keeps every old file. An upgrade followed by a backup, on disks 57% full, stopped all three nodes in 13 s.
  Under a snapshot a merge or the adoption now runs only if all of it fits in half of the room beyond the reserve, and the adoption never touches that. A purge also kept each file that it had replaced until it ended. See `sorted_room_test.go`.

## Checks

`TestRunsKeepToThePlainModel` makes random changes, also in the middle of merges, and cuts the power before writes of every sort; 400 seeds hold. `TestNoPowerCutPartsTheRunsFromTheOtherRows` does that for a whole disk.
The simulator passes through runs and merges: with a filter that lacks keys, or a merge that drops rows, its first seed applies fees twice.
