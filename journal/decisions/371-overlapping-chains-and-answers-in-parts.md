# Overlapping chains, and answers in parts

**Problem.** [Chains](352-chains-in-the-default-order.md) left three things. One actor took 42,000 events a second, against 53,000 to 65,000 with `InOrderNew`, since its host
idled between two chains. A quick actor that turned slow kept the others in its batch waiting for 0.8 s. And a repeat within a chain could take the turn, so that the first call heard `Duplicate`.
On 36 machines a batch also waited for the slowest of its 25 shards: a send's median was 56 ms, and a read's 16.

## A second chain in flight

| Option | Finding |
| --- | --- |
| Name every unsettled id | Safe, with no new rule. But the host would look up one or two receipts more for each turn, on the actor's one thread. And a repeat that came early would leave a link of hundreds of ids, for which the next chain gets 429. Not measured. |
| Name the predecessor, with the attempt that carried it | Costs nothing. But if that one is a repeat, the gateway has no more names to try, and the chain waits out its second at the host. |
| **Both** | The list travels as far as the gateway, which hands on only the first name with its stamp. It uses the rest if the host says that another copy took that turn, as it already did within a batch. |

For the stamp to be known in advance, a send's request is now its attempt and its place, and no longer drawn. A node that ignored the stamp would still be right.
A chain begins only if it can be half as long as its list, or the list has at most 16 ids. So names cost at most two for each message, and a trickle waits for no answer.

Three nodes and the load shared four busy cores, with TLS and data in memory. Runs were of 4 s, in turn. No answer was wrong.

| Thousands a second (µs each) | One actor | Zipf keys | At 20,000 a second on uniform keys: p50 / p99, ms |
| --- | --- | --- | --- |
| Before | 47 (42); 38 (49) | 77 (42); 64 (49) | 6.3 / 23; 4.6 / 20 |
| After | 62 (43); 58 (43) | 58 (54); 70 (45) | 3.9 / 17; 4.0 / 17 |

The two changes of this entry were measured only together. One actor's gain should be the overlap's, and the latency's that of the parts. On Zipf keys, which fill the cores, we cannot tell a change.

`InOrderNew` now means the same as the default. Its Bloom filter of doubted ids has gone, and so has the connector's memory of each actor's partition.
Against a cluster below version 13 it is slower than it was.

## Answers in parts

Our first thought was to give long chains batches of their own. But 15 turns of 50 ms are already 0.75 s, and on Zipf keys most batches probably have such chains.
The first form that we built sent one early part, when at most 16 actors were missing. That cured the slow actor, and did nothing for the slow shard.

Now a part leaves 4 ms after half of the outstanding sends are ready, and 50 ms after any is. So a batch of n has about log n parts at most, beside those of slow actors, and one that completes evenly has none.
The headers that depend on all the results come after the parts. A proxy that buffers only delays them. No stream or new connection was needed.

## What else it took

- Since others no longer wait for a chain, a line starts with 256 calls in flight, and may have 600 ms of turns. Both were wrong before: see 352.
  With 16, a burst of 200 took a round trip more than with `InOrderNew` on 3 seeds of 12. A slow actor now pays for the start with one attempt that runs out.
- `TestBacklogMovesToItsHostInOrderOnceThatIsKnown` had passed by luck. A backlog that moved to a host with an unused window of 500 swamped it, and with the new client the failure began a detour.
  A backlog that leaves a long queue now starts slowly at an idle sender.
- Where unsettled ids are repeated, the second chain stops at the next repeat. The first then had only a batch's usual 500, half of what it had before. So a chain with such a repeat goes whole.
- If a batch has an id twice, the attempt's turn is credited to the first call. A repeat does not leave while its first copy is ahead of its chain.
  At first we asked only whether that copy was in an earlier batch. The simulator found a retry that was in the same one, with older calls in flight between the two: the repeat named its own id, and was rejected.

## Python and TypeScript

The call that has its actor's line takes those behind it along, for its first attempt only. A rider whose id is not spent goes again in its own turn, so retries, bars and blocked lines needed no change.
With 256 callers on one actor, on the same four cores, TypeScript sent 13,900 a second and Python 4,500. The aim was 10,000.
Python's calls block, so each costs a thread's wake-up: its process took 259 µs a send.
Released riders then stopped taking the line's lock, and ids stopped asking the system for randomness, which gives up the GIL. In two rounds, 2,700 and 3,500 a second became 5,200 and 3,500 by the first change, and 4,900 and 5,600 by both.
To reach 10,000, Python needs a call that sends many messages from one thread. That is not built.

## Overlap under overload

We had not tried the overlap at a host that refuses. On nine real nodes at 250,000 a second with a zone frozen, the new client had 4,000 to 13,000 refusals a second, 1,600 to 4,300 sends that missed their predecessor,
and a p99 of 1 to 10 s. The old one had 570, none, and mostly under 0.5 s. On 36 machines some sends waited 50 s.
The likely cause is that chains behind a refused one wait at the host in vain, hold the window, and make their line back off again. That is not proved.

So for 10 s after a host's refusal, its lines have one short chain in flight, as before. With nine nodes on four cores and 30,000 a second offered, the first half of that change took the longest wait
from 6.0 to 2.7 s, in one noisy pair of runs.
