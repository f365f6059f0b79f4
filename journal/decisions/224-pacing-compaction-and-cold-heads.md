# Pacing compaction, and cold heads

## Compaction follows the bytes applied

**The problem.** Compactions came in bursts of seconds. On three busy nodes the median p99 was 60 ms with at most one running, and 198 ms with four or more.

A compaction now earns its bytes as the runs' merges do: one for every four that are logged, and 16 MiB a second besides. It hurries two flushes before there would be a debt, since that slows clients, and while a purge or a short disk waits for it.
A fixed rate was the other option. It would be too slow for some load, and no brake for another.

**The gain is not shown.** Three nodes of one core and 512 MiB took 8,000 events a second with states of 2 kB, for 30 s, on a busy machine. The p99 of alternating runs, in ms:

| | |
| --- | --- |
| Unpaced | 290, 464, 737 |
| Paced | 344, 329, 360 |

CPU was the same. The noise is larger than any difference, and so short a run compacts little. It needs the whole load over a deep store.

## Cold heads

History and receipts have left Pebble, so its blocks can suit heads. `BenchmarkColdHead` reads at random from 4 million, with the files in the kernel's cache. Two runs each:

| Blocks | µs a read |
| --- | --- |
| 8 KiB | 24, 26 |
| **4 KiB** | **19, 21** |

The price is an index of twice the size. We did not measure that on a store whose indexes outgrow the cache. The system call is only a fifth of a read. The rest is Pebble's iterators, its cache, and a new buffer for each block.
