# 235. The handler's path

## The problem

From the bytes of a body to the bytes of the output, an event cost 22 µs at version 10. With the codec it was about 14 on real nodes, and 9 to 10 once turns ran in lanes. The aim was 5.

## The changes

`go test ./actor -bench Event -cpu 1` runs the standard mix, with its mail and timers. The figures are µs an event, and each row has those above it. They are ranges of three runs, with nothing else running.

| | Small; 100 actors | Small; 100,000 | 2 kB; 100 | 2 kB; 100,000 | 64 kB |
| --- | --- | --- | --- | --- | --- |
| Before | 3.6-4.3 | 4.0-4.5 | 7.5-8.7 | 9.0-10.0 | 122-133 |
| "Read and write simple JSON directly" | 2.9-3.1 | 3.3-3.8 | 6.8-8.9 | 8.8-9.2 | 127-142 |
| "Encode and decode common fields without detours" | 2.6-3.1 | 3.0-3.5 | 5.4-5.9 | 6.8-7.7 | 85-88 |

The next two were measured only on a busy machine, each side by side with its parent, in five runs and in three. Only their gains for large states are clear of the noise.

| | Small; 100 actors | Small; 100,000 | 2 kB; 100 | 2 kB; 100,000 | 64 kB |
| --- | --- | --- | --- | --- | --- |
| Before | 2.3-3.6 | 2.7-4.2 | 5.7-7.1 | 6.9-8.1 | 62-87 |
| "Trim a turn's notes, size checks and field reads" | 1.9-2.5 | 2.6-3.4 | 4.8-5.6 | 6.7-7.3 | 59-68 |
| Before | 2.3-3.0 | 2.6-3.7 | 4.5-5.9 | 6.0-6.4 | 54-63 |
| "Store an unchanged list's bytes again" | 2.1-3.1 | 2.5-3.1 | 3.7 | 5.1-7.4 | 39-49 |

The direct JSON paths only accept. Whatever is unusual goes to the library, so every error is as it was, and a generated test holds what they accept to the library's bytes and values.
That test found one difference before it landed: an omitted zero time in a zone of odd seconds was let through.

A note in the flight recorder told the scheduler five times that it might block, and now does twice: 235-251 ns became 164-189 (`BenchmarkNote`). On real nodes that does not show, since the note's cache misses cost more.

## On real nodes

Three nodes and their load on four cores of a busy machine, saturated, with 100,000 shipments, Zipf keys and random ids, built without PGO. These are µs an event by the profile, two runs each, with and without all four changes.

| | Small, before | After | 2 kB, before | After |
| --- | --- | --- | --- | --- |
| The run | 9.1, 8.1 | **6.4, 6.0** | 16.6, 15.6 | **9.9, 10.9** |
| Its note | 0.9, 1.0 | 0.9, 0.9 | 1.3, 1.3 | 0.8, 1.1 |

**So the aim is missed: 7 µs, and not 5.** A node pays twice what the benchmark does, mostly for memory that is cold or was last written by another core.
The first touch of the state is 0.9 µs, the recorder's slots 0.5, and the first touch of the body 0.3. SHA-256, which the receipts' format fixes, is 0.2. The rest is flat.

## What did not work

- Reading a byte of each of the state's cache lines first, so that the misses overlap, gave nothing clear: medians of 3.2 against 2.7 µs for small states, and 6.5 against 7.1 for 2 kB. A true prefetch of the next actor's state, by its lane, was not tried. It needs assembly.
- [A cache of decoded states](234-no-cache-of-decoded-states.md).

Two ideas were not built. To pool the `Turn` would give a handler that keeps its pointer another actor's state. To let a message's strings share one copy of the body would let a key in the outbox hold a megabyte that no budget counts.
