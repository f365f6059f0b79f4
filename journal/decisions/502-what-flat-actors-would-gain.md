# 502. What flat actors would gain, and what was done instead

The aim was 70 µs an event in `make bench`, and 100,000 events a second on one actor. **Both are missed.**

## Flat actors were not built

The plan was a second path, on which a plain event needs no activation, mailbox or job. These are shares of all processor time in 72 profiles of 36 machines, at a million events a second with a zone down.

| In the host | % | Would flat actors remove it? |
| --- | --- | --- |
| Reads of the store: ids, heads and timers | 12.7 | No |
| The handler, with its codecs and the message's digest | 7.5 | No |
| Making rows and staging them | 6.6 | A tenth |
| Prefetching heads | 2.9 | No |
| Making, unpacking, packing and evicting activations | 3.9 | Half, since an actor must still be found and put back |
| Making jobs | 0.8 | Most |
| Settling and answering | 5.0 | A fifth |

The last column is our estimate. It comes to 4 or 5%, which agrees with the 5 µs that [401](401-the-hosts-processor-time.md) measured for packing. The price would be a second place that keeps a message from
being applied twice. So we took the avoidable parts one by one.

A turn allocates 39 objects and 10 kB over three nodes. About a third of the bytes are the host's and the handler's, and half of the rest are the memtable's chunks and copies of entries. So the host alone cannot take back
the memory of `GOGC=400`. Misses of the cache could not be counted, since these virtual machines have no such counters.

## What was done

| Change | What it removes, by those profiles |
| --- | --- |
| Heads are prefetched only while over a quarter of the reads without it are slow. One in 32 was enough, and a node that is short of processors has that many. | Up to 2.9% |
| A busy actor's knowledge that it has no bars is packed with it. It had looked for one with each send. | Up to 1.5% |
| Packed actors have a table of their own, with no deletions. A chunk is dropped unread. | About 1% |
| SHA-256 is left out of the compiler's profile. With it, every sum allocated. | 0.8%, and a ninth of all objects |
| A turn finds its schemas without a lock. | Under 0.5% |

None was timed alone, since each is below the noise of a run. Leaving out only `Sum256` was not enough: other callers made the same parts hot.

## One actor

| Change | Share of the lane before |
| --- | --- |
| A timer of an actor with over 64 read every timer that was unsaved. It now reads those that are due earlier. | 10%, with Parcelwise's mix |
| The goroutine that looks ahead for ids has a twin, which decodes and digests messages. | 9%, with that mix |

Only a message of plain fields and no other methods is read ahead, since the application's code may run only under a worker's watch.
Rows are still made on the lane. A turn that proves too large must fail before the next one has seen its state, so to make them elsewhere would need a way to undo turns.

## Together

Three nodes on a separate machine of 32 cores, without TLS, three runs each in turn. "After" is the same commit with only the changes of this entry and of [501](501-overload-that-fed-on-itself.md). No answer was wrong.

| Thousands a second; µs each | Before | After |
| --- | --- | --- |
| Saturated, uniform keys | 153, 214, 217; 138, 102, 101 | 231, 212, 228; 94, 97, 95 |
| One actor's payments, on 12 cores | 69, 67, 72; 54, 55, 51 | 81, 85, 73; 45, 43, 52 |
| One actor with the whole mix | 32, 39, 39; 118, 115, 100 | 45, 47, 42; 104, 98, 99 |

The first run before had refusals and a p99 of 281 ms. Without it the gain at saturation is 6% of the processor time, and none is shown in the rate.

## A million timers

With these changes and the store's of the same day, a burst ran faster and **sends waited longer** than in [402](402-bursts-of-timers.md), where the longest wait was 131 to 187 ms.
Our guess is that the convoy at the line for reads had been holding the burst back. So the window of unsaved timers fell from 256 for each core to 48, and its floor for a shard from 64 to 16.

Three nodes on 12 cores of the separate machine, three runs each in turn.

| Window | Thousands of timers a second | µs each | Sends' median, ms | Their longest |
| --- | --- | --- | --- | --- |
| 256 | 172, 181, 169 | 69, 65, 70 | 65, 73, 72 | 285, 269, 257 |
| **48** | 182, 174, 171 | 65, 68, 69 | 36, 34, 34 | 172, 143, 170 |

**The 100 ms and the 40 µs are still missed.** The price is paid where commits are slow: at 100 ms a burst drains at 480 timers a second for each core, a fifth of what it did.
That figure is reckoned, and not measured. A window that grows with a shard's quickest commit would have both.

## A fresh profile for the compiler

In the same runs, saturated, it took 97, 90 and 98 µs an event against 138, 96 and 102. That is less in each pair, but within the noise, so the old profile stays. The new one is in the history.
