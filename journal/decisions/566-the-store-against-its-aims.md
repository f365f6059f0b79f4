# The store against its aims

This is where the store stands at the release, after [565](565-merges-that-keep-their-pace.md). **None of its three aims is met.**

The figures are from `bench/deep.sh` at 9b123a3d: three saturated nodes of two cores with TLS, 500,000 active actors, random ids, and a tenth of the events for stored actors. No answer was wrong.
Each is two runs of 20 s in a row, on a machine that was busy with other work. Those of 5002eb52 are from the engine's study, on another day, so a difference of a fifth may be noise.

| | 5002eb52 | Today | Aim | Roofline |
| --- | --- | --- | --- | --- |
| A deep store, with 2 GiB and 20 million actors: µs an event | 80 | 73, 65 | 55 | 30 to 39, estimated |
| Cold actors, with 512 MiB and no files in the kernel's cache: thousands a second | 34 | 45, 43, but over only 5 million actors | 55 | The warm rate, of 74 to 86 |
| Bytes kept for an id, on each replica | 87 | 81 in a run's file ([491](491-a-memtable-by-hash.md)); the row is unchanged | 32, and its reply | 35, with every promise kept ([403](403-small-receipts-designed.md)) |

## What is left

- **The deep store.** History is 60% of what is flushed and 42% of what is merged. To append it instead is worth about 6% in a young store, and more in an old one. Merges spend 44% of their time in compression. Most of the gap is outside the store.
- **Cold actors** cost 108 µs, against about 70 when warm. In a profile of one node of 256 MiB, prefetching took 14% and reading heads 10%, largely in system calls: each cold head is asked for, and then read. One call for a lane's whole batch would save part of that. It is not built.
- **Receipts** need a new kind of row and a migration. No encoding of today's reaches 32, since 40 of its bytes are random.

## Why half the memory cost six sevenths of the rate

491 found 35,000 cold events a second with 512 MiB, and 5,500 with 256, and no cause. We expected filters that no longer fit in the cache.
**It was the brake of 565.** A small node flushes so often that its compactions, in slices, were always in debt. The rate was then near the brake's floor, on cores that were half idle.

This is one node of two cores with 3 million stored actors, before and after that change, side by side. Each range is four samples of 10 s.

| Thousands of turns a second | Before | After |
| --- | --- | --- |
| 512 MiB | 26-34 | 26-33 |
| 256 MiB | 6.3-7.9, braked throughout | 15-19, never braked |
| The same, on exchanged cores | 5.9-8.7, braked throughout | 21-27, never braked |

## Smaller things

- **Merges now leave copies the room that those have claimed,** which [490](490-two-changes-to-the-store-reviewed.md) had left open. Merges still do not count the log's unspilled entries, nor do compactions count either.
- **Sizing a span without Pebble's annotators** (190dfaae) takes 27 µs among 100 tables and 180 among 2,000, where Pebble's own took 12 to 15. It allocates 260 bytes for each table.
  A flush asks once for each shard with a kept log. With 64 of those and 2,000 tables that is 12 ms in 6 s, so it stays.
- **An open snapshot stalls no write** since [390](390-copies-that-no-write-waits-for.md). But under one, a merge must fit whole into half of the room beyond the reserve. So a long backup on a nearly full disk can still stop the merges, and bring on the brake.
