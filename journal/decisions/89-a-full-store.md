# Making a full store cheaper

## The problem

With 40 million actors stored, an event cost 285 µs, against 166 on an empty store ([88](88-the-whole-load-on-one-machine.md)).
A profile of a third of that load, on a third of the cores, showed where: 43% in compaction, and 9% in looking for ids that were new.

A run at full size takes half an hour and the whole machine. So we first wrote `BenchmarkFullStore`, which gives one replica's
share of that load to the real journal and store, with actors, events and memory all divided by 32:

```sh
go test ./internal/journal -run - -bench FullStore -benchtime 1x -shrink 32
```

Its first version did not wait for compactions, and so the variants that fell furthest behind looked best. All figures below
are from single runs, side by side on a busy machine, on a disk in memory. The same variant gave 24.7 and 28.5 µs in two sittings,
so compare within a table only.

## Ids: a filter that is learned

An actor with more than 128 rows asked the store about every id, and such actors get two thirds of the traffic. [06](06-not-asking-the-store.md)
dismissed a filter in the activation, because it would know only the ids that came after the activation began. That was wrong: it can read
the older ones. We guessed, and did not measure, that one question to the store costs about as much as reading 256 ids in a row, so each question now buys that many, and
the filter answers for the ids up to where it has got. The actor never stalls, nothing is added to the disk, and the waste should be no more than
what the questions cost anyway. On a real cluster the share of looking for ids fell from 9% to 1%.

We also thought of keeping only an actor's greatest id. That is cheaper still, but helps only clients whose ids rise, such as our own benchmark.

## Compaction: the shape of the tree

Keys are hashes, so whatever is added to a level rewrites all of it. We had given the first level 16 write buffers' worth, believing that
a large one means few compactions. But a flush is only a fifth of its buffer, the rest being Raft's log and the skip list. Four of them were being
merged into a level twenty times their size.

| Write buffer (at full size) | Flushes gathered | First level, in buffers | Growth | CPU an event | Compacted |
| --- | --- | --- | --- | --- | --- |
| 64 MiB, as it was | 4 | 16 | 10 | 44.1 µs | 3,470 B |
| 64 | 8 | 16 | 10 | 33.1 | 2,000 |
| 64 | 16 | 16 | 10 | 26.7 | 1,260 |
| 64 | 4 | 4 | 4 | 29.9 | 1,500 |
| 64 | 8 | 6 | 4 | 26.5 | 1,190 |
| 128 | 8 | 6 | 4 | 24.7 | 1,090 |
| 256 | 8 | 4 | 10 | 24.1 | 850 |

In a second sitting, against 28.5 µs for the last row but one: no compression above the last level 29.1; none for flushes, and no filter on the
last level, 28.5; 32 KiB blocks 29.4; values in blob files 32.1; 16 flushes 26.2; 256 MiB buffers 26.7, and with a first level of 3 and growth of 3, 24.1.
We took 12 flushes, a first level of 4 and growth of 3, which lies between the best of those and was not itself run in the model. A buffer is a
thirty-second of `--memory`, up to 256 MiB.

## History in pages: built, and dropped

Compaction costs by the row, about a microsecond each time. Commit `ddfd82a` appends a turn to a page of its actor's history by Pebble's merge operator,
so that a busy actor's rows fold into few as they sink. The figures above were taken with it.

| | A row for each turn | Pages |
| --- | --- | --- |
| The old tree | 48.8 µs | 44.1 |
| The new one | 27.9 | 24.7 |

Three microseconds on each replica are 3% of an event on a real cluster. For that it needs a new format, and an older program that opened such a
store would take it for corrupt. We left it out.

## What the model overstated

It promised to save 21 µs on each of three replicas. On a real cluster at a third of the size, the filter and an earlier form of the new tree took an event from 291 to 276 µs,
and compaction from 43% to 31% (one run each). The model waits for every compaction, and a busy node does not. So the old tree had been falling behind, which gathers
flushes all by itself, and had paid for that in its reads.
