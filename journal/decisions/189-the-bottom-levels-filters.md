# The bottom level's filters

## The problem

The store wrote Bloom filters for every level, and counted on them for a miss. Pebble's `Get` never reads those of the bottom level, which has most of the rows.

## Options

Pebble alone, with our block size and compression: 8 million rows like receipts, 434 MiB, all in the bottom level and in the page cache. One run each, on a busy machine.

| µs for a miss / a hit | Cache of 8 MiB | 64 MiB | 256 MiB |
| --- | --- | --- | --- |
| `Get`, with filters that it does not read | 12 / 12 | 9 / 11 | 13 / 12 |
| `SeekPrefixGE` with `UseL6Filters` | 26 / 44 | 1.9 / 12 | 2.4 / 12 |
| `Get`, with no filters written | 10 / 9 | 10 / 10 | 12 / 11 |

The filters are 10 MiB. While they stay in the cache a miss is five times as fast. Once they do not, each read loads a whole table's filter, and is two to four times as slow.

## The choice

We stopped writing them, which saves 2.2% of the level and changes no read. The stores that are slow are the deep ones, whose filters do not fit, and most misses never reach the store:
an actor's head or the filter of ids answers first. To choose by the size of the level would gain for stores of up to some 20 times the cache. We did not build that.
