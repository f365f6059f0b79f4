# Partitions that expire whole

## The problem

A store that compacts and expires took half the rate of an empty one ([83](83-thirty-minutes-at-full-cpu.md)). The target was 80%.
An event writes about four rows, and we believed that the cure was to write fewer ([88](88-the-whole-load-on-one-machine.md)): history in files
of our own, and states that coalesce in memory.

`BenchmarkFullStore` gives one replica's writes to the real journal and store, but it never expired anything. We made the shard age with the
events, added mail and timers, and gave it two shapes. In the *shallow* one the store is three times its memory, as in our soak. In the *deep* one it is
thirty times, with 312,500 stored actors. Each reports an event's cost in the empty store, and over one retention of the full one.

## The rivals

Commit `e2b2857` has them all behind `KEELHAUL_TRY`. They write and expire as the real thing would, and most cannot be read back. These are single runs, side by
side on a busy machine, with Pebble's write-ahead log off and the data in memory. In the empty shallow store an event cost 18 to 26 µs.

| Layout | Shallow, full: CPU | Bytes written | Deep, full: CPU | Bytes written |
| --- | --- | --- | --- | --- |
| As it was | 57.8 µs | 2,265 | 104 µs | 5,948 |
| States, mail and timers coalesce in memory for 30,000 turns | 60.8 | 1,909 | did not run | |
| Large values in Pebble's blob files | 61.2 | 1,848 | 113 | 4,813 |
| No history at all, which files of our own could not beat | 37.8 | 1,087 | 54.9 | 2,876 |
| History partitioned by era | 48.9 | 1,790 | 77.6 | 4,782 |
| History and ids partitioned by era | 25.8 | 588 | 43.1 | 2,029 |
| ... ids by four eras | 24.7 | 593 | 45.0 | 2,070 |
| ... or no table spans two partitions | 23.7 | 443 | 44.1 | 1,785 |
| ... and history in commit order, a row for each entry | 20.6 | 365 | 49.7 | 1,841 |
| ... or history by eighths of an era | 25.1 | 481 | 37.2 | 1,566 |

**Our guess was wrong.** With no history at all, the full store still cost twice what the empty one did. Partitions beat that while writing every row that
we wrote before. The cost was not the number of rows, but that new rows fell among old ones. Keys began with a hash, so every compaction rewrote the
whole week. And ids expired by a scan, which read each of them eight times and then sent a tombstone down the same tree.

Coalescing helped only the empty store, from 22.5 to 17.8 µs. Every reader would have had to look in two places.

History in commit order is a little cheaper in one shape and dearer in the other. But a row that holds many actors' turns belongs to no slice. A split would have to
rewrite a week of them, a restore into other shards likewise, and one actor's history would be a read for each turn. Eighths of an era may be worth it in a deep store, but
would take 96 partitions, and up to 65 seeks for one page of history. We took neither.

## The choice

A key is `kind · slice · ...`, and snapshots, checksums, splits, salvage and backups all rest on that. So a partition is simply a *kind*: twelve for history, an era each,
and three for ids, four eras each. They are used in turn. Nothing outside the journal had to change, but that the disk ends a table where a partition does.

Every entry now names the oldest era to keep, and the replica deletes what is older by one range deletion for each partition. The sweep and its steps are gone.

What it costs:

- **An id that the filters cannot rule out is looked for in up to four places**, where it was one: three partitions, and the ids that are kept for life.
  In the deep store, whose random ids overflow [the filter](142-a-filter-for-any-number-of-ids.md), those searches took 28% of the CPU. That is why ids have so few partitions.
- So an id is remembered for up to 1.6 times the retention, where it was 1.2.
- A snapshot has 27 spans, where it had 12.
- Shards are in different eras, so a backup turns each one's partitions as if it were in era 12, and a restored shard starts there. Rows may live up to a partition
  longer than they would have. This replaced the "least age" that a restore used to carry.

## On a cluster

`bench/strain.sh soak 420s`: three nodes share two cores, with three minutes' retention, the Go client saturating, and no TLS. Three clusters of each commit ran at once, on their own
cores of a quiet machine; the last of each had its data on disk, the others in memory. `f4e2266` has the new write-ahead log and other work too, so compare each commit with itself.

| Events a second | First half minute | Best half minute of the first four | Last third | Of that best |
| --- | --- | --- | --- | --- |
| Before, `a215211` | 11,500; 12,000; 11,500 | 15,000; 16,500; 14,300 | 6,300; 5,500; 7,200 | 42%, 33%, 50% |
| After, `f4e2266` | 12,800; 12,700; 13,100 | 14,700; 14,600; 14,700 | 14,100; 14,700; 14,400 | **96%, 101%, 98%** |

Every answer was right. The first half minute is a poor measure of an empty store, since it activates every actor. The worst half minute after the change, in the fifth minute, had 74 to 76% of the best;
we did not find out why. Two of the three clusters changed one shard's host once.

## What is left

That store is shallow. On the same machine the model gave:

| CPU an event | Empty | Full, before | Full, after | Bytes written to tables, before | After |
| --- | --- | --- | --- | --- | --- |
| Shallow (three runs each) | 28 to 35 µs | 84 to 97 | 34 to 39 | 2,190 to 2,400 | 500 |
| Deep (one run before, two after) | 40 to 44 | 189 | 97 to 104 | 6,460 | 1,870 to 1,960 |

**The deep store costs half of what it did, and still 2.2 to 2.6 times the empty one.** That is the store alone; we have not run a deep one on a cluster. A real week is deeper still.
In a profile of the whole deep run, with twelve flushes gathered as on a real node, searches for ids were 28%, compaction 23%, other reads 10% and inserting 6%. Other shapes of the tree (`fa961f4`) gave
62 to 73 µs against 68 on a busy machine, so it stays as it is. The next thing to try is on the side of ids: a filter for each partition, which never changes once its eras are over, and says where to look.

The raw results are in [full-store.jsonl](../../bench/results/full-store.jsonl).
