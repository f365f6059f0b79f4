# 501. Overload that fed on itself

## The problem

[At full size](364-where-the-time-goes-at-full-size.md), hosts that were a quarter idle refused 67,000 sends a second, and split up to
90,000 batches a second into a goroutine for each actor. Timers were seconds late.

Stopping and continuing a node for milliseconds showed the refusals, but few splits. What shows both is **more threads than cores**:
then one thread loses its processor while it holds a lock, and the others run on, as with a stolen virtual core.

## Four causes

**1. A pause passed for a flood.** A batch was refused on arrival if the line's head had waited 50 ms, and that wait times the line's length, over the places that the head had moved up, came to 250 ms.
After one pause of 50 ms the head has moved one place, so the sixth batch was refused. One run refused 7,324 sends, though no event took over 258 ms.
Senders even aim at a wait of 100 ms. Now that forecast is believed only for a second after a request of the same flow has really waited 250 ms, by a clock in which no round counts for over 25 ms.
The price: a real flood is held for its first 250 ms, and not refused at once.

**2. A batch was split by the clock.** At 50 µs a turn, every full batch outlasted its 2 ms.

| Rule | Verdict |
| --- | --- |
| A longer time | Tried at full size: fewer splits, and no gain. |
| The thread's processor time | A goroutine changes threads, and a handler that sleeps uses none. |
| Split only while a processor is idle | They are idle just when all lanes wait for one lock. |
| **Progress between two looks** | The first look shows that the process runs. The lane is held up if it then begins fewer than four jobs in a millisecond. |

A slow handler's neighbours now wait 3 ms, where they waited 2. While reads wait in line, more lanes would only join it, so a lane hands on just the actors that need no read.

**3. The line for reads was a convoy.** A Go channel gives a free place to a goroutine that sleeps. Once a line had formed, every running lane had to join it.
`admission.Places` lets a running one pass, and hands a place over only to a waiter that has already tried in vain. The places for a handler's runs use it too.
The line's wait is now reported to the senders' windows, which had been blind to it.

**4. The scan of timers passed over rows as background work.** On a saturated node such work waited 35 ms for each turn, and the scan took one for each slice.
It now pays as promised work, one item for 64 rows. This cause is read from the counters of the full size, and was not measured alone.

## What each gains

One node with 8 threads on three cores of a busy machine, offered 70,000 events a second, which is about all that it can take. Zipf keys, three runs each, in turn. No answer was wrong.

| | Thousands a second | µs each | Splits in 1,000 turns | Refused sends |
| --- | --- | --- | --- | --- |
| Before | 51, 65, 45 | 51, 43, 58 | 56, 50, 75 | 21,702; 25,228; 30,938 |
| 1 | 37, 48, 44 | 55, 57, 52 | 47, 57, 56 | 384; 13,461; 3,317 |
| 1 and 2 | 45, 64, 51 | 52, 44, 56 | 56, 24, 61 | 4,320; 103; 0 |
| 1, 2 and 3 | 64, 60, 49 | 39, 46, 47 | 4, 6, 3 | 6,005; 0; 0 |

We had expected the rule for splits to be the cure. **It does little until the convoy is gone,** since a lane in the convoy really makes no progress.
And with the first alone the node served less: the false refusals had been shedding the load that fed the convoy.

These are three nodes, each with 10 threads on four cores of a separate machine, at 150,000 a second for 8 s. "After" also has [502](502-what-flat-actors-would-gain.md).

| | Served, thousands a second | p50, ms | p99, ms | Timers' p99, ms | Splits, thousands | Refused sends |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 146, 146, 133 | 255, 126, 430 | 4,784; 1,966; 5,210 | 1,020; 446; 528 | 65, 59, 85 | 37,982; 21,003; 125,894 |
| After | 150, 150, 151 | 99, 31, 41 | 479; 200; 217 | 181; 72; 48 | 10, 6, 5 | 0; 0; 1 |

## What is left

A lock outside the store, such as a shard's, can still hold up several lanes and have them split.
A pause of over 500 ms still has the requests that were waiting refused.
