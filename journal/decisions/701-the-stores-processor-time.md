# The store's processor time

## Where it goes

The aim was to take much off the store's part of an event. These are per cent of a node's time, at 44ae621b or just after.

| | Three nodes, a young store, one away | Three of 512 MiB, 1.5 million stored | Nine machines, 100 million stored, a zone down |
| --- | --- | --- | --- |
| Writing to the memtable | 8.5 | | 9.6, with the next |
| The journal's machine | 4.6 | | |
| Flushes, with spilled entries | 8.5 | 6.0 | about 8 |
| Spilling into the memtable | 2.5 | | 1.5 |
| Merges | none yet | 9.3 | 9.1 |
| Reads of a row | 3.8 | 7.2 | about 9 |
| Timers' scans | 1.5 | 2.4 | 2.1 |

Compression, both ways, is about 5% in a deep store, and saves about a quarter of the bytes. Few other functions have more than 1%.

## What gained

| Change | Alone | Of a node's time, by the profiles |
| --- | --- | --- |
| Spills pass the memtable by ([700](700-even-flushes-and-spills-from-the-log.md)) | | Under 2.5%, while a replica is away |
| A lookup fetches the lines of all runs' filters before it looks at any | A new id in `BenchmarkReceipts`, five alternating runs on a busy machine: 4.4-7.0 µs to 3.2-3.7 | About 0.5% |
| `CutField` measures short fields itself | `BenchmarkCutField`: 162-225 ns to 75-99 | About 0.4% |

[491](491-a-memtable-by-hash.md) had failed with a search of all runs in lockstep. This overlaps only the last three misses of each run, in loops with no search in them.
**The aim is missed:** together these are 1 to 3%, and less than the noise of a whole run.

## What failed

Each ran on some nodes of one cluster, beside the old code, with a profile of each node. The code is in the history.

| Trial | Time in the memtable's writes, or the machine: old; new |
| --- | --- |
| Reading the arena's next bytes before a row is copied there | 2.10 s; 2.65 |
| A plain store of the hash slot, which is unsafe, to see what the atomic one's barrier costs | 2.10 s; 2.03 |
| Fetching tips from the old table too, and a second cache line | 1.92 s; 1.72 and 2.16 |

## Not built

- **Copying a busy actor's blocks through a merge whole.** We reckon that 40% of history is in such blocks. They must still be decoded for the filter, so it would save under 1%.
- **Merging 16 runs of history at a time** would save about 1%, and double the reads of a listing.
- **A quicker sum than the memtable's CRC** would no longer be sure to find a flipped bit.

## What stands in the way

A turn is about three rows and 450 bytes on each replica. Each is copied into memory that is cold, summed twice, sorted, compressed, and then decoded and compressed again at each merge.
The profiles have no large part left to trim. Only fewer rows would do it: appended history (491), or smaller receipts ([403](403-small-receipts-designed.md)).
