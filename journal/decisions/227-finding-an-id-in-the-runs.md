# Finding an id in the runs

## The problem

Nearly every message has a new id, and the host must be sure of that. An actor's head answers for its first 128. Beyond that, [the host kept a filter](142-a-filter-for-any-number-of-ids.md), which it filled
by reading the actor's ids: anew at each host, and each time that a range was full. With millions of random ids a new host's first turns took 35 to 93 µs each, and an id outside the filter cost a search of 45 to 51 µs.

## Options

| | A new id | Memory for an id | |
| --- | --- | --- | --- |
| An index of 20-byte hashes, packed into rows and merged apart from the receipts | 32-43 µs and 2.1 reads, in the model | 20 bytes | It would still need the host's filter in front. Its order is not the keys', so a deleted span leaves entries behind, and ids that count up lose their advantage. |
| One Bloom filter for each file | not built | 2 bytes, of all actors | [Pebble's are so](189-the-bottom-levels-filters.md), and fail once they outgrow the cache. |
| **A Bloom filter for each 900 rows, in the order of the keys** | 2 µs among nine runs; 17-22 µs if few are cached | 2 bytes, of busy actors only | Chosen. |

The filters are written once, with their rows, by a hash with the disk's secret. Each has a checksum that covers its file and offset too, so a damaged or misplaced one fails the disk, and never calls an id new.
About 1 in 750 absent keys passes one. The host's own filter is gone, with its 340 lines and its share of the memory.

## What each change gained

- **Find each run's filter first, and only then look in them:** from 3.7-4.7 µs to 1.8-2.2. The cost was three cache misses for each run, one after another. Now they overlap.
- **Look once whether an actor has any bar.** A message from the Go client makes two searches, one for its id and one for a bar against it. After 128 of those an activation makes one seek, and mostly never searches for a bar again.

  This, and an index page's skipping of the prefix that its keys share, were not measured by themselves.

## What it costs

`BenchmarkManyIDs` times a host's search and its making of the rows, for one actor. One run each; the machine was far busier for the runs, so their figures are too high by some unknown part.

| µs a turn | The host's filter: first 2,000 turns; later | The runs' filters |
| --- | --- | --- |
| 400,000 random ids | 35; 3.5 | 5.7; 4.9 |
| 3 million | 73; 2.5 | 17; 10.6 |
| 6 million, whose filters outgrow this cache | 93; 5.4 | 25; 14 |
| Ids that count up | 3-5; 1.1-1.5 | 4-10; 2.8-7.5 |

So a new host is quick at once, but **one that has long had the actor was quicker with its own filter.** On three real nodes, one hot actor with random ids took 34,500 and 28,600 events a second for 25 s, against 28,900 and 27,700 before.

## Wrong guesses

We meant to land the runs first, and take the host's filter out later. It reads ranges backwards, which costs the runs two seeks a step, and the deep benchmark went from 77 to 105 µs an event. They landed together.

## What is left

Random ids of busy actors outgrow any cache in the end. Each message then reads a page of 2 kB from each run that is too large to stay cached, at about 2.5 µs each from the kernel's cache. We have not measured that on a cold device.
