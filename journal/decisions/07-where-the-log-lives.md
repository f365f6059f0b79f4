# Where the log lives, and how the store is tuned

## The problem

With the reads gone ([06](06-not-asking-the-store.md)), half of a saturated node was
Pebble's write path: 15% inserting, 10% flushing, 21% compacting. A node wrote 2.4 kB for
each event. Our guess was the Raft log, which passes through the same tree as the state and
is deleted a second later.

## A model

Commit `1b50f98` has a program that replays one replica's writes against Pebble alone: five
million events over two million actors. One run each, side by side on a busy machine, on a
disk in memory. The CPU includes making the rows. "Tuned" is 8 runs in L0, a
1 GiB first level and 16 MiB tables.

| Layout | CPU an event | Written | Kept |
| --- | --- | --- | --- |
| As in the baseline | 25.1 µs | 2,162 B | 372 B |
| Log truncated sooner | 23.0 | 1,861 | 296 |
| Log in a store of its own, state without a WAL | 23.4 | 1,393 | 235 |
| Sooner, tuned | 24.8 | 2,016 | 319 |
| Sooner, tuned, fastest compression, 16 KiB blocks | 22.7 | 1,957 | 378 |
| Sooner, tuned, no compression | 22.7 | 2,713 | 511 |
| ... and values in blob files | 21.8 | 2,125 | 474 |
| ... or 16 MiB write buffers | 23.6 | 3,396 | 517 |
| ... or 20,000 events gathered and written sorted | 19.1 | 2,614 | 573 |
| Own store, tuned, no compression | 21.7 | 2,168 | 380 |

The guess was wrong. Nothing that changes *bytes* moves the CPU by more than an eighth. The
cost is in the *rows*: about 7 µs to insert, flush and compact each of an event's three.

## On a real cluster

Commit `0521ef2` can put the log in a second Pebble (`KEELHAUL_TRY=apart`; the state keeps its
WAL, and the variant is not safe against a crash). Three nodes on 12 cores, three runs:

| | HTTP, Zipf, saturated | Go client, uniform, saturated | p99 at 5,000/s |
| --- | --- | --- | --- |
| One store | 35,700/s (29,100 to 38,300) | 119,000/s (106,900 to 131,300) | 3.6 ms (3.0 to 4.1) |
| Two stores | 34,500/s (31,400 to 35,500) | 113,200/s (102,600 to 129,500) | 3.3 ms (2.9 to 4.0) |

## The choice

One store. Two would save a third of the bytes written and no time. They would also give up
what makes recovery simple: with one write-ahead log, a truncation can never outlive the
rows that it relies on, and a snapshot or a split is one atomic write.

We truncate at every tick once 256 KiB are spare, and took the tuning with the fastest
compression and 8 KiB blocks. Blob files are still experimental in Pebble. Gathering rows
before writing them is the one real gain, a sixth, but every reader of the store would have
to look in two places. It is the next thing to try.

Huge pages for the heap, forced on from inside the process, gave 2%, 5% and 19% more
throughput in three pairs of runs on a busy machine: the skip lists miss the TLB. We left
that to the operator's `transparent_hugepage` setting.

Later the entries [did leave the tree](120-a-log-of-our-own.md), while keeping one write-ahead log.
