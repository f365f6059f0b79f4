# A memtable that keeps each row once

**The problem.** Every applied row went into Pebble's memtable, a skiplist that keeps each write. In a profile of the store, inserting and flushing took 12 to 19 µs an event on each replica.
A busy actor's head was there once for each entry. Mail that was delivered within milliseconds still reached the tree, as a tombstone.

**The roofline.** An event writes three rows, about 450 bytes. To copy them takes under 0.1 µs. To find their places takes at least one cache miss each, and a miss cost 200 to 300 ns on this virtual machine. So about 1 µs, or less if the misses overlap.

## What was built

`internal/storage/memtable` takes the place of Pebble's. Pebble now gets rows only as finished tables.

- **Order.** A key's first two bytes pick a part and one of 65 locks. A part is a B-tree of two levels, in arenas without pointers. A leaf is a Patricia trie, so a search reads one row's key and not six.
- **Rewriting.** A write frees the row's old version unless an open iterator or snapshot sees it, and so mostly takes the same block.
- **A flush** freezes the window, writes each kind's rows in order, and has Pebble ingest all in one step. The row that says where replay begins is in it, so sorting cannot leave half a window in the tree.
- **Rows that came and went** are left out, if the tree has no older row of that key. The flush looks, with one rising iterator. A hint from the writer would be cheaper, but a wrong one would bring a timer back.
- **Old snapshots** would each keep a window in memory. When room is needed, the versions that they see go to a scratch file, and their iterators read on from there.
- **Memory.** A window is a quarter of the store's share, and writes wait at two. The cache of blocks has what they do not use.

| Option | Why not |
| --- | --- |
| A hash table, sorted at the flush, as in the prototype | Outboxes, timers, histories and items are read in order all the time. Reasoned, not built. |
| A copy-on-write tree | Iterators are frequent, and each would make the next write copy a path. Not built. |
| Drain into Pebble's memtable as sorted batches | Needs the memory twice, and a flush could hold half a window. The prototype found it no faster. |
| Flush whenever a snapshot is taken | A backup takes one for each shard, which would pile up level 0. |

## What each step gained

`make bench` on 32 quiet cores, three alternating runs of the commit and its parent. Medians, with ranges:

| Saturated | Pebble's | Ours |
| --- | --- | --- |
| CPU an event, µs on three nodes | 191 (187-202) | **157 (153-163)** |
| Events a second | 100k (97-103k) | 102k (98-105k) |
| p99, ms | 34 (34-37) | **48 (36-61), worse** |
| At 20,000 a second: CPU; p99 | 393 µs; 11.7 ms | 341 µs; 10.2 ms |

The rate did not follow the CPU: the cores were not what bounded it. The cause of the worse p99 is not proven. A flush's tables were fsynced only at their end, which holds up the log; they are now written out as they grow.

After a kill of three nodes of one core, which had taken 300,000 events, one was ready in 1.9 s, against 3.0 s before. That is one run each on a busy machine, with other changes between them.

`BenchmarkEvent`, µs for an event's three rows:

| | |
| --- | --- |
| One write after another | 3.6-3.8 |
| 24 at a time, with their leaves and rows read first in a tight loop | **1.8-1.9** |

On three real nodes that gain [was lost in the noise](223-huge-pages.md).

## Wrong guesses

- We expected 1.2 µs for the first version. Its two misses a row each cost thrice what we had thought, which also led to [huge pages](223-huge-pages.md).
- "Search a part's leaves from where the slice should be" galloped from an interpolated guess. That search took 1.2-1.3 s in the profile, against 0.9-1.1 for a binary one. Reverted.
- The flusher first started only after the disk had opened. A start that spilled more entries than two windows hold then waited for ever.
- Pebble ingests by a hard link, and copies where there is none. The guard now moves the file. A start on a full disk also left its tables in the scratch folder, which ate the room that an operator made.
- With a table for each kind, an erased item's key was often a table's first or last, and stayed in Pebble's manifest. That could always happen. A purge now ends with a new manifest (`renew.go`).
- With 8 MiB of memory (`BenchmarkFullStore/deep`) bytes written fell from 2,690 to 1,810 an event, but CPU did not: 76 µs before and 85 after, on a busy machine, the latter under the profiler. Creating tiny files was 6% of it, so tables now have a least size. Not measured again.

## What is left

- The memtable is on Go's heap. With cgo, the collector's limit still leaves out all of the store's share, so it works harder than it need.
- A salvage replays the whole log into a memtable, which no share of the memory covers. Nor did one before.
- Applied rows are still logged, and the log's copies are as they were. Under saturation, appending and syncing were about 2% of a node's profile.

**Tests.** `TestRowsAreThoseOfAPlainMap` runs random writes, deleted spans, snapshots, iterators, flushes, evictions and power cuts against a map. In simulated seeds 1 to 12, each run had 10 to 232 flushes besides those of its starts.
