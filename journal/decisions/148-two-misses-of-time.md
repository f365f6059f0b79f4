# Two misses of time

The [campaign](145-the-campaign-after-the-new-core.md) left two failures. One was the node's, and is mended. The other seems to be the audit's own, and the audit was changed.
All figures are of single runs, on a machine that had other work ([raw](../../bench/results/late-answers.jsonl)).

## A round trip for each item

In the sandbox a turn of 32,769 items took 5 s, so mail that was too large held its actor for 26 s before it was parked.
A `Put` looks like a mere write, but it first gets its row, to keep the collection's length. Only the node has the rows, so each was a round trip.

| Option | |
| --- | --- |
| Count the waits against the time-out | A sound large turn would then fail, only because it was a suspect. |
| Rest a failed message for as long as its try took | Each try would still hold the actor for 5 s. Not built. |
| Work out the length after the turn | `Len` must be right during it, and every turn's path would change. Not built. |
| Read ahead | Chosen, in `db1099d1`. Only the sandbox changes. |

After eight trips, a `Get` also fetches the rows that follow its own, up to 64 or about 8 KiB. The child keeps eight such ranges, and a name that lies in one needs no trip, whether it has a row or not.
Rows do not change during a call, so none goes stale. An ordinary turn reads just what it did before.

We repeated the reproduction: one node, a crash, then such mail, and beside it a send to the same actor every 0.3 s that allows itself a second.

| | Sends that failed | The slowest that succeeded |
| --- | --- | --- |
| Before | 19 | 0.66 s |
| After | None | 0.1 s |

`TestALargeTurnMakesFewRoundTrips` counts the trips and checks each value. The chaos run of seed 150448 was [repeated once](145-the-campaign-after-the-new-core.md#the-repeat-after-the-last-fixes), and held.

**What is left:** keys that fall, or that come in no order into a collection of many thousands, still cost about a trip each. Such a turn is as slow in the sandbox as it was.

## The late answer in `contract`

We had put it down to the node's pacing of handshakes, as in [112](112-the-campaign-after-hostile-work-and-overload.md). The record does not support that. The request allowed 1 ms. It had its connection after 245 ms, and its 503 came 862 ms after *that*.
Another, on a connection that was already open, allowed 3 ms and took 611.

So we ran the plan twice on eight cores, with that seed, and with both sides noting the time at each step. Both runs held, with answers up to 707 and 876 ms late. These are the slowest of each step, in ms, for small requests during the burst:

| Step | Whose | First run | Second |
| --- | --- | --- | --- |
| Getting a connection | Both | 698 | 657 |
| The TCP connect alone, which needs nothing of the node's process | The audit's | | 671 |
| The wait to be accepted: the kernel's queue, admission and the lobby | The node's | | 112 |
| From having a connection to having written the request | The audit's | 535 | 362 |
| From there to the node's handler | Both | 28 | 21 |
| From the node's answer to its first byte | Both | 277 | 145 |
| From the first byte to having read the answer | The audit's | 342 | 1,009 |

The second and third rows are of all the connections that were made then. The latest answer of the second run allowed 10 ms. It spent 392 connecting, 9 in the handler, and 476 in the audit after its first byte had come.
Among the latest answers of either run, none with a time-out of 10 ms or less spent over 12 in the handler. No connect took the second that a lost SYN costs.

The audit's process is busy just then. It makes a canonical form of each 400 KiB body as its answer comes, 500 times over, which took 2.0 of the 5.4 s of processor time in its first 11 s.
We did not find out whether its other goroutines wait for a processor or for the collector. Nor can the failed run's record, which has only three times, prove that the same happened there.

**Nothing was changed in the node.** Since `3e3fb17e` the audit makes that form once for the 500 equal bodies, which leaves its load and its limit as they were. Someone who did not write that change [found it as strict](146-a-review-of-the-changed-tests.md#the-last-changes),
and ran the plan once, with the seed that had failed. It held, and its latest answer was 24 ms late, against 1,106, 707 and 876 before. That supports the explanation, though it is one run, on another machine.
