# Heads in the sorted runs

## The problem

Nobody had profiled the store since its rewrite. We took a twelfth of one node's share of the full size: three nodes of 1 GiB on four busy cores, 3 million stored actors and
200,000 active, 14,000 events a second with random ids, a tenth of them cold. The store took 27 µs an event on each replica, of 68. Pebble's work on heads was a third of that.

A cold head cost it an iterator for each of a dozen flushes, and one for each level. A compaction took about four times as long for a row as a merge of runs does.

## Options

| | Verdict |
| --- | --- |
| Gather fewer flushes in Pebble | Cheaper reads for more compaction. Not built. |
| A cache of heads | Cold actors are those that no cache has. Not built. |
| **Heads in the runs** | Built. The runs already had filters by section, adoption, purges and snapshots. |

## What it took

- **Blocks of 4 KiB,** read into a buffer that is used again and kept out of the cache. A lookup skips rows by their shared lengths, and puts no key together.
- **A bound on replaced rows.** Tiers alone could keep three or four copies of states that are all rewritten in turn. All runs are merged once the newer ones are as large as the oldest, so twice the live rows is about the most.
  A small row can replace a large one, which sizes do not show. So a disk that is short of room merges all now and then, at 1 MiB a second on average.
- **A third of the store's memory** for the runs' filters and indexes, in place of a sixth. Pebble's cache, which now serves timers, collections and indexes, has that much less.
- The counts of mail followed, since their lookups were then most of what Pebble still did.

## What it gained

One profile of each, in µs an event on one replica. The counts of mail were still in Pebble.

| | Pebble | Runs |
| --- | --- | --- |
| Reading heads | 5.4 | 1.7 |
| Compactions and merges | 4.3 + 2.2 | 0.2 + 4.5 |

The second began just after its preload, and so paid for merges of that too.
With states of 2 kB and saturated cores, reading, flushing and merging fell from about 30 µs to 17, and the store was 883 MB and not 717, after a fifth more events. That is one run each.
[267](267-the-deep-store-measured.md) has the quiet machine's figures.
