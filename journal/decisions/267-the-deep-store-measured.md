# The deep store, measured

## Spreading a flush

A flush took up to four processors and all of the device, and a shard's replicas flush at the same moment. It now earns four bytes for each that is logged, and 16 MiB a second besides.
It hurries if anybody waits for it, or the memtable or the log is nearly full. The checkpointer asks for no second flush while one is under way, unless the brake is near.

**Its gain by itself is not shown.** On four busy cores, alternating runs had a p99 of 25 and 40 ms without it, and 33 and 28 with it.

## Three changes together

[Heads in the runs](265-heads-in-the-sorted-runs.md), [the memtable's search](266-finding-a-place-in-the-memtable.md) and that pace, against the same commit without them. We had one turn on the quiet machine, so they were not timed apart there.
It is `bench/full.sh hold --cold 10 --random-ids` on 32 cores: 80,000 events a second for 25 s, over 8 million stored actors and 1 million active, built without a profile. No answer was wrong.

| | Without | With |
| --- | --- | --- |
| CPU an event on all nodes, µs | 222, 220, 208 | **171, 183, 173** |
| p99, ms | 88, 119, 46 | **24, 48, 33** |
| Longest wait, ms | 231, 326, 88 | 80, 95, 105 |
| The largest node's peak, MiB | 1,999, 1,961, 2,079 | 1,307, 1,336, 1,341 |
| Stolen from the machine, s | 47, 20, 1 | 2, 6, 1 |

The third pair is the fairest. **The aim of 25 ms is missed in two runs of three,** on a fifth of the population that it names, with every file in the kernel's cache. We have not found what causes the slow seconds.

## Against the aims

Nine machines of 8 cores served 250,000 events a second over 30 million actors, a tenth of them cold, at 149 µs an event. Their profiles give the store 43 µs of that on all three replicas, against an aim of 50:

| Memtable | Merges | Flushes | Log | Ids and counts | Heads | Scans |
| --- | --- | --- | --- | --- | --- | --- |
| 12.4 | 7.8 | 7.0 | 5.0 | 4.6 | 4.4 | 1.9 |

The journal's applying adds 7.7, and the collector is left out. Those stores had only 2 GB each. We did not profile an empty one.

Saturated on four busy cores with 1 GiB a node, a store of 1.7 GB had 85% and 69% of an empty one's rate, in two pairs of runs. The aim is 85.

A replica keeps 61 bytes for a preloaded actor, and 245 for an event with a random id. That was measured while Pebble still had the heads.

## What did not pay

- **Giving up the processor during a read of the device,** as an fsync does: "Hand the processor over during a read that goes to the device". Nodes had one core, and the runs' files were dropped from the kernel's cache twice a second.
  The median fell from 8.4 and 9.2 ms to 7.7 and 7.8. But CPU rose by 6%, and the p99 was 627 and 89 ms against 207 and 104. Reverted. It deserves a trial on slow devices.
- **`O_DIRECT` for the log.** In a loop of writes and fsyncs it took 32 µs of CPU against 54 for 4 KiB, about the same for 16 KiB, and more for 128 KiB. Not built.
  That loop also showed that `write_bytes` counts 64 KiB for a write of 4, so it overstates what a node writes.
- **Not logging applied rows** would save perhaps half of the log's bytes. Every argument in replication rests on a crash keeping a prefix of all writes. Not built.
