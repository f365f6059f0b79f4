# 670. A send's path: waiting for memory, and what is left

The aim was 60 µs an event in `make bench`. **It is missed:** these changes take it from 97 to 86.

## How we knew

Three saturated nodes with TLS, random ids and uniform keys took 74 µs an event on four shared cores. Half of that lay between the gateway and the journal's entry, or in the answers.
One node with one replica shows that half more sharply, so the figures below are of that, at 100,000 keys. The profile was flat, but its highest points did next to nothing:
the first read of a packed actor's record took 0.9 µs, and the slot before it 0.6. A miss of the processor's cache costs 300 ns on these virtual machines.

## What was done

The machine was busy, and one build's runs differed by a quarter. So each change is given by its own stage's share of a profile, or by two builds that ran at once on the same cores.

| Change | By itself |
| --- | --- |
| **Actors are unpacked a lane's batch at a time, and packed in groups.** A short loop first reads a byte of all that is needed, so the misses overlap. An activation has one hash and one copy of its address, and a packed state leaves out its schema. | Side by side, 62.3 to 59.3 µs. Activation went from 3.3 to 2.3 and eviction from 2.0 to 1.4. Admission rose from 2.2 to 2.6, since the address is made there. |
| **Each slice's next timers are in memory.** The scan had opened an iterator of Pebble and sought, for nearly every timer. | The scan went from 4.4% of the node to 1.7%. |
| **A sender's count is read once** for a piece of mail, and not again for its turn. | From 1.1% to 0.3% |
| **Long batches stay in the express lane.** One over 16 KiB had sent its connection to `net/http`, and at saturation that was every connection. | The time in HTTP outside the gateway went from 2.2 to 1.6 µs. The whole was within the noise: 56 before, and 61 after. |
| A turn looks up its handler and its gate once. Ids are checked, and the kinds of receipt listed, without garbage. | Within the noise: 61 before and 54 after, but stages that it does not touch fell by a tenth too. We reckon 0.7 µs. |

Together, on a quiet machine of 32 cores, in `make bench` with the old profile for the compiler. The runs alternated, and no answer was wrong.

| Saturated | Before | After |
| --- | --- | --- |
| µs an event | 118.8, 97.3, 94.3, 96.8 | 86.4, 87.6, 86.3, 84.6 |
| Thousands a second | 177, 220, 224, 219 | 240, 230, 233, 244 |
| p99, ms | 206, 106, 101, 111 | 139, 87, 83, 93 |
| Timers' lateness at p99, ms | 30, 32, 20, 30 | 11, 9, 9, 9 |
| µs an event at 20,000 a second | 357, 331, 331, 327 | 324, 331, 330, 322 |

The first run was the machine's first, which is always slow. **At light load nothing is gained:** a lane's batch is then one or two jobs, and has no misses to overlap.

The benchmark's timers are due within two seconds, so they never leave memory. Those that were set long before are read eight at a time. That case was not timed.

## A fresh profile for the compiler

It comes of three nodes under three loads: saturated, light with Zipf keys, and plain HTTP. These runs alternated on the quiet machine, on a later commit that has others' gains too.

| Saturated | µs an event | Thousands a second |
| --- | --- | --- |
| No profile, as in users' programs | 88.3, 82.8, 77.4 | 223, 240, 252 |
| The old one | 82.1, 81.7, 81.5 | 243, 247, 237 |
| **The fresh one** | 79.2, 78.7, 77.6 | 247, 252, 245 |

It beats the old one by 4%, and is kept. The runs without any spread too widely to say what a profile gains.

## The timers in memory

A slice's cache covers a span of due times, and within that has exactly the disk's rows. Every draft's changes go in before its answer. A read of the disk is kept only if no change went in meanwhile.

| Option | |
| --- | --- |
| One iterator for each lap of the scan | A lap is a millisecond, and mostly has one timer. Not built. |
| A heap of the timers that this host has set | It misses all that were set long ago, and would fire each cancelled one. Not built. |
| A cache for every slice, made with the session | 0.8 MB on a node that hosts them all. The test of idle actors' memory caught that. |
| **A cache for each slice that has had a timer** | Chosen. At most 512 bytes of rows each, within an eighth of the idle actors' budget, and 80 bytes beside. All counts against that budget. |

A restart reads what it did before. Large states and a deep store were not measured. States over 8 KiB are never packed.

## The two costs that were new in version 14

- [The gate for runs that compute](645-a-gate-for-runs-that-compute.md) took 0.23 µs of that node's 39, and 0.4% of the three nodes. Half of it was the look-up by name, which is gone.
- [The checks of a load](630-a-load-loses-nothing.md) are in the Python library. A Go program runs none, and that entry has their cost.

Under the race detector, three of the host's tests took 6.9, 3.4 and 2.9 s at 0c2b6e74, and 5.8, 6.1 and 3.2 s now. That is one run, side by side on a busy machine, and does not show whether they have become slower.

## What failed

- **Starting lanes on a tick,** so that light load has batches too. We switched between four delays every 100 ms within one run. At 25,000 a second on one node, 0.5, 1 and 2 ms saved 3, 4 and 6% of the processor time.
  At 15,000 on three they saved 3, 4 and 7%. Part of that is fewer entries, which a busier node's rounds give anyway, and each send waits half the delay. The latency matters more, so it is only in the history.
- **Huge pages,** asked for five times a second. Only a tenth of the heap got them, and two pairs of runs showed nothing. [660](660-a-heap-of-steady-size.md) has the way that works.
- We expected pooled jobs and a pooled `Turn` to pay. They are 0.25 and 0.2 µs. And a handler that keeps its `Turn` by mistake would then write into another actor's state, so neither was built.

## What stands in the way

Of the 39 µs on one node, after the first three changes:

| Stage | µs | Its largest parts |
| --- | --- | --- |
| Gateway and HTTP | 4.8 | Sockets and TLS 0.9, parsing 0.6, the body's normal form 0.3 |
| Admission to the host | 1.7 | The activation 0.6, the fingerprint 0.3 |
| Unpacking | 1.2 | |
| Screening | 2.0 | Reads of the store 1.1 |
| The handler, with its codecs | 4.7 | The message's digest 0.9, its JSON 0.8 |
| The turn's record | 4.9 | Mail 1.3, staging 1.6 |
| The rest of the lanes | 5.1 | No part has over 0.5 |
| Answers, packing | 2.7 | |
| The store, the log, timers, mail, the collector | 11.8 | |

No step of the path has more than a microsecond that could go. We reckon that a rewrite of all of it, without mailboxes or budgets, would save 11 µs. That alone would not reach 60.

**Plain HTTP was profiled, and not changed.** A third of its cost is the connection's goroutine and forwarding, of which the caller's socket and TLS are a third again. The rest is the same engine in batches of two or three.
Parsing, the request's timer and the header maps could give about 4% together, which agrees with [472](472-gathering-plain-requests.md).
