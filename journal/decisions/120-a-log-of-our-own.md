# A write-ahead log of our own

## The problem

Raft's entries were rows of the tree. Each was inserted into a write buffer, filled it, was often flushed, and was then deleted by a range
deletion that later reads had to step over. And to trust Pebble's write-ahead log we had wrapped it three times: zeros ahead of it, markers
in it and a parser that searched for them, and encryption under it ([91](91-a-log-that-users-cannot-forge.md)).

[07](07-where-the-log-lives.md) had tried a second Pebble for the log, and gained no time. So we began with a prototype (`d8446b1`) in
`BenchmarkFullStore`, one replica without Raft. Three runs each, side by side on a busy machine:

| | CPU an event | Compacted | Flushes |
| --- | --- | --- | --- |
| Entries in the tree | 26.6, 30.6, 29.5 µs | 1,345 to 1,391 B | 581 to 596 |
| Entries in a file, rows still logged | 24.2, 27.8, 25.9 | 1,084 to 1,100 | 364 to 366 |
| Entries in a file, rows not logged | 25.3, 27.3, 25.5 | 1,044 to 1,082 | 361 to 363 |

A tenth less CPU, a fifth less compaction, and no difference between the last two. [121](121-logging-applied-rows.md) chooses between those.

## The design

One log for a node, in package `wal`. Pebble runs without its own, so a flush is a checkpoint.

- **Every batch is one record,** in one order. So a crash keeps a prefix of all writes, as before, and no argument in package replication had to change.
- **Entries stay where they were logged,** and an index in memory finds them. One that is still alive a segment or two later is *spilled* to the tree.
  We had first thought of keeping segments until every group had truncated past them. Then an idle shard or a dead follower holds them all, and
  a start must make sense of the segments of earlier runs. With spills a laggard costs what every entry used to, and a start reads only its last run's log.
- **One frame at a time** is written and fsynced, by whichever caller comes first. So only the last frame can be torn, and any frame behind a bad one proves damage.
  Before, the last three fsyncs were in doubt.
- **Frames carry a MAC** (GMAC) under the store's secret, with their position as the nonce. That stops all four attacks of 91, without encryption.
- **Segments are made ready in the background,** by a rename or by zeros, so an fsync changes no metadata. If the next is late, the present one grows.

Replaying a log onto a checkpoint has its own dangers. Each has a test, and a line in `make sabotage`:

| Danger | Answer |
| --- | --- |
| A flush saves rows whose entry a crash then loses | A flush first fsyncs the log. |
| A segment is recycled before the tables have its rows | Where replay begins is itself a row, and is read back from the tables alone. |
| That row overtakes a commit that is logged but not yet in the tree | It waits for those. |
| The last frame is damaged after a flush, so old rows are replayed over half of the new | The tree knows how far it reaches, and the log must be readable that far. |
| A killed process wrote a frame and did not fsync it; the next start flushes it, and loses power | A start fsyncs the log before it reads it. |
| Old writes are replayed over a snapshot's tables, which bypass the log | A checkpoint comes first. |
| The manifest loses that ingestion | Tables and log each name it. |
| An erased row lives on in a recycled segment | A purge moves the log to new files. |

The tally of fsyncs went too. A flush that the manifest forgets is now either replayed, or found by the segment that is missing.

## What it gained

Less than the prototype promised. Three nodes on 24 quiet cores with TLS, three runs each in turn (`7b64e7c` and `c414375`):

| | Before | After |
| --- | --- | --- |
| Saturated, events a second | 77,900 (the host was disturbed), 118,400, 113,700 | 117,200, 120,400, 123,500 |
| Its CPU an event | 251, 186, 194 µs | 184, 183, 178 |
| Its p99 | 606, 186, 183 ms | 147, 157, 161 |
| p99 at 60,000 a second | 124, 63, 73 ms | 77, 140, 61 |
| All killed, until ready again | 2.1, 6.1, 1.3 s | 1.3, 1.0, 1.0 |

And on 12 quiet cores with a retention of 20 s, so that the store compacts and expires, though its tree stays shallow (`5f4a139` and `a791571`).
Both already had history in partitions:

| | Before | After |
| --- | --- | --- |
| Empty, events a second | 72,400, 87,200, 94,100 | 93,800, 101,400, 91,300 |
| Full | 68,000, 78,700, 78,700 | 75,800, 78,300, 80,000 |
| Full, as a share of empty | 94%, 90%, 84% | 81%, 77%, 88% |
| Full, p99 | 578, 729, 350 ms | 455, 354, 328 |
| Full, bytes to the disk an event a replica | 1,769, 1,790, 1,762 | 1,977, 1,864, 1,970 |

So an empty store is a little faster, and a full one no faster that these runs can show, which makes the share worse. It writes a tenth more, and we
did not find out why. The zeros of a new ring are a part of it, in runs this short. We keep the design for its tails and its restarts, and because one
small package now does plainly what three wrappers did by side effects.

On twelve one-core machines at 3,200 events a second it gained nothing: 1,107 to 1,162 µs an event before and 1,138 to 1,144 after, with a p99 of
58 to 59 ms and of 54 to 62. At that rate the cost is in the fsync itself, the packets and the wake-ups.

It costs a flush for each large snapshot. On a very busy machine an empty node took 3.7 and 4.0 s of CPU to be rebuilt, against 2.9 and 3.3.

## What did not help, and a mistake

- **`O_DIRECT`, or zeros in smaller pieces.** A first test said they saved a sixth of an fsync's CPU. With the variants interleaved, all were within 6 µs of 100.
- **Keeping the fsync number and the marks out of the tree,** as entries (`cbed0ef`). A profile gave them 4%. On the twelve machines it saved 2% of the CPU,
  and p99 was worse in all three runs, 68 to 79 ms. Each variant had its own cluster, so that may be where the shards fell. We took it out.
- **A pool for large buffers** (`4407215`) was our guess when `TestLargestTurns` took a node of 256 MiB to 277. It lowered no peak. Reading the code, we found that
  appends which had waited for a slow disk did not look again, so all of them went into the next frame at once. That now has a test of its own.
- **Steering Pebble's write buffers** ([63](63-a-regression-that-was-a-lottery.md)) was meant to go. It stays: an applier still waits when a buffer is allocated.

The raw figures are in `bench/results/write-ahead-log.jsonl`.
