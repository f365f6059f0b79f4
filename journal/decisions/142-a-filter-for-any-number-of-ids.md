# A filter for any number of ids

## The problem

Nearly every send carries a new id, and the host must be sure of that. For a busy actor it kept a Bloom filter of all its ids ([89](89-a-full-store.md)), which
grew in layers and gave up at 700,000. A shipment with 200 events a second gets there in an hour, and has 121 million after a week. Ids that are kept for life only add up.
Our benchmarks, whose actors are seconds old, never came near.

We gave one actor more, and the cliff was real. While it took 1.2 million payments on a cluster, its rate fell from 40,000 a second to 16,000, and stayed there.
Reading the code showed two more faults. The filter never forgot an expired id, so any actor that stayed in memory reached the limit in the end. And after a
failover it read all ids from the first, even if every new one sorted after them.

## The options

`BenchmarkManyIDs` gives one actor so many ids, has a new host take over, and times the host's part of 200,000 further turns. These are medians of three runs, in µs a turn,
on a busy machine, where single runs differed by up to four times ([raw](../../bench/results/id-filter.jsonl)).

| | Random ids: 0.4, 1, 3 and 6 million | Their first 2,000 turns | Heap at 6 million | Rising ids, 6 million | Their first 2,000 | Heap |
| --- | --- | --- | --- | --- | --- | --- |
| Layers, as it was (`6d5f01f`) | 2.4, **19, 15, 35** | 66 to 133 | none | **15** | 68 | none |
| Layers without the limit (`a17cc95`) | 2.7, 2.9, 2.4, 3.3 | 89 to 179 | **22 MiB** | 4.1 | 112 | **22 MiB** |
| A cache of ranges (`f017940`) | 6.1, 4.0, 4.3, 5.8 | 74 to 120 | 15 MiB | 1.8 | 5.6 | about 1 MiB |
| The same, held to 2 MiB | 6.0, 6.1, 17, 26 | 59 to 135 | 1.6 MiB | 2.3 | 8.4 | about 1 MiB |

**No limit** is the fastest for random ids, and only moves the cliff into memory. It grows fourfold at a step, to 341 MiB for 121 million ids by arithmetic, and an activation that outgrows
its shard's budget is evicted, with all the others, and starts learning again.

**A cache of ranges** drops the idea that a filter must know all of an actor's ids. The store keeps them in order. When ids have had to be looked for, the host reads 1,024 each way from one,
and makes small filters that answer for exactly that stretch. A range that fills is dropped and read again, which splits it and sheds what has expired. All of a shard's ranges share half of its
memory for idle actors, and the least recently used go. Ids that count up, as sequence numbers and time-ordered UUIDs do, need one range for each source, whatever came before.

We chose it, and pay some 2 µs a turn for random ids. Its safety is one invariant, that a range has every id between its bounds; seven entries of `make sabotage` break it in different ways.
On a cluster, with 1.2 million random ids (`bench/compare.sh ids:1200000`, three runs in turn on a busy machine; the commits differ in more than the filter):

| One actor's events a second | Before its host is killed | In the next 3 s | In the 4 s after those |
| --- | --- | --- | --- |
| `d9f558c` | 12,900 to 16,600 | 9,400 to 13,000 | 13,200 to 15,800 |
| `add5d85` | 38,900 to 47,700 | 34,100 to 41,800 | 47,300 to 58,800 |

When a range of rising ids is full, it is emptied and moved up past them, without a read. Without that (`cd44e11`) their turns took 3.5 µs against 1.8. We had built it for another reason, to keep
reads away from expired ids' tombstones, which went when ids were partitioned by era.

## What is left

- **Random ids take 2.5 bytes each, or a read.** On three nodes of 4 GiB a shard has room for some 17 million. Beyond that a growing share of new ids asks the store, until a turn costs what it did
  past the old cliff. It is a slope, and memory stays bounded, but a week of the busiest shipment's random ids is far down it. We measured that only with a small budget, and with the store in memory; on a disk each such search may be a read.
- **A new host must learn random ids again.** Its first turns cost about 100 µs, as before. A saturated actor shows it: with 2 million ids, on a quiet machine, it took 5,000 to 25,000 events a second in the
  3 s after its host was killed, against 26,000 to 35,000 before, and the longest wait was 1.3 to 2.0 s with 8,192 events queued. The old filter's runs of that size did not end within the 130 s that we allowed.

So [the advice](../../docs/actors.md#collections) for a very busy actor is ids that count up.
