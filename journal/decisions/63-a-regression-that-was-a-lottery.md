# A regression that was a lottery

**Problem.** In `make bench` at 20,000 events a second, p99.9 [went from 39-45 ms to 99-116](58-what-a-send-waits-for.md#on-virtual-machines) between `1fbce49` and `73c0c03`,
in three runs of each. The longest wait doubled. We had six suspects among the commits between them, and **none was guilty**.

## One stall, at one of three moments

We logged each event that took over 25 ms. The long waits came in one or two bursts a run, nearly always at about 0.9, 3.6 or 9.1 s. That is when Pebble's write buffers fill:
they double from 256 KiB, and at those moments it allocates one of 64 MiB and its two of 128. All writes wait meanwhile. So we timed that too, with what it added to resident memory.

It took either under 8 ms and added next to nothing, or **about 50 ms for 64 MiB and 100 for 128**, and added all of it. Once it took 525. Go clears a large allocation, page fault by page fault,
if even one of its pages was freed and not yet given back. We [had met that before](59-keeping-to-the-memory-budget.md#giving-back-the-write-buffers), and thought of it only as memory.

| Fifteen traced runs of each, three at a time | `1fbce49` | The nodes of `73c0c03` |
| --- | --- | --- |
| Buffers cleared, of 135 | 16 | 20 |
| Runs in which any was | 11 | 15 |
| Runs in which one of 128 MiB was | 7 | 7 |
| p99.9, ms: median (range) | 49 (20-107) | 68 (24-118) |
| Longest wait, ms | 61 (27-146) | 102 (54-135) |

So both had the stall. The first comparison looks like three draws of 64 MiB against three of 128. Ranges of three runs that do not overlap had seemed proof enough, and with a figure that has
three modes they are not. The newer code may draw worse, but these runs cannot tell.

It ends once both buffers are there. In two saturated runs of 30 s they changed places 216 times, and none was allocated.

## Ways round it

Commit `38533e7` has the tracing and the variants. Five runs of each, in the same sitting; median and range.

| | p99.9, ms | Longest, ms | |
| --- | --- | --- | --- |
| Pebble patched to map its buffers | 25 (21-35) | 34 (27-44) | It proves the cause, but our users' builds would not have the patch. |
| The same on `1fbce49` | 20 (20-26) | 27 (27-43) | |
| Built with cgo | 28 (23-49) | 40 (33-63) | It needs a C compiler. |
| Buffers of at most 32 MiB | 11 (10-28) | 17 (14-42) | The simplest. But [a full store compacts more](89-a-full-store.md) with small ones, and that is for good. |
| **Both allocated at the start** | 13 (10-14) | 18 (14-20) | |

The first three keep a lesser stall at 4.2 s, where removing, reusing and syncing logs took up to 38 ms after the first flush. It went with the small buffers, whose logs those were.

Pebble has no call to size a buffer, but excising a key that is in one begins another of twice the size. A node now does that until they are full-sized, with a collection before each
allocation (`disk/grow.go`). With `--memory` of 1 GiB or less it does not: there a buffer has at most 32 MiB, and the one that we saw cleared took 30 ms.

## The result

`make bench`, eight runs of each in turn, on 32 cores. No answer was wrong.

| | Before, `5cdf092` | After, `216c816` |
| --- | --- | --- |
| At 20,000 a second: p50, ms | 4.1 (3.5-4.4) | 3.8 (3.5-4.4) |
| p99 | 11.9 (8.8-15.0) | **7.7** (6.9-8.6) |
| p99.9 | 48 (18-94) | **12.6** (11.0-13.4) |
| Longest wait | 70 (21-119) | 18 (16-22) |
| CPU an event, µs | 441 (412-453) | 439 (421-451) |
| Saturated, thousands a second | 135 (127-146) | 136 (127-145) |
| p99.9, ms | 110 (84-135) | 114 (97-155) |
| 200 starts of an empty node: ms | 23 to 53 | **74 to 138** |
| Resident just afterwards, MiB | 27 to 28 | 28 to 29 |

This mends a node's first seconds under load, which are what that benchmark measures. It does nothing for [a full store's tail](88-the-whole-load-on-one-machine.md).
The start pays with about 13 syncs for each of nine doublings, which on a slow disk is seconds: a reviewer found that with syncs of 100 ms a lone node came back after 9.5 s, not 1.8.
So no doubling now begins after the first half second. And Go counts the untouched buffers, so a lightly loaded node should reach its
usual memory sooner. We measured neither.

## The CPU did rise

In the fifteen runs an event took 393 µs (375-416) on the old code and 433 (412-456) on the new. With the mapped buffers it was also 433 (422-453). Without quiet sockets for TCP it was then 425 (416-445),
and with a log writer that waits for each sync before its next round, 401 (387-411). So most of it is the price of the writer that
[spares a slow disk its third sync](58-what-a-send-waits-for.md#three-waits-that-were-not-needed). We keep that: saturated, the two commits cost the same.
