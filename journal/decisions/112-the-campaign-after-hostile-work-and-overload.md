# The campaign after the work on hostile messages and overload

Someone who wrote none of the code ran the simulator, the chaos runs and the audit on virtual machines, each once. No run gave a wrong answer or lost a turn.

## At `9566acb`

| Run | Result |
| --- | --- |
| Simulator, seeds 1 to 10,000, with the hostile workload | Five failed: see below. |
| `keelhaul chaos --faults 40` on 37 clusters, with the hostile workload and packet faults | 1,649 faults, no violation. The longest wait was 13.1 s. |
| The audit, one plan on each five-core machine | 31 of 37 plans held, over 350 faults. See below. |
| `keelhaul drill idle pause storm`, 300 processes on one machine, a few changes earlier | Every limit met. An idle node took 1.4% of a core and at most 61 MiB. |

- **Seeds 2597 and 4081 were real.** On five replicas a fatal message killed four nodes, since a restarted node's vote could overtake its warning ([102](102-handlers-that-kill.md)). Mended in 3efe819.
- Seeds 4231 and 9106 were the checker's mistake: it wanted a crash from a host that was too old to have run the handler (a4ea3d3).
- Seed 2821 was the simulator's: a killed process read its successor's files (0fa773a). Someone other than their authors read both changes, and found the tests as strict as before.
- **Four plans had answers 1 to 2.2 s past `Keelhaul-Timeout-Ms`**, when all nodes restarted at once or 500 connections opened at once. A node counts the time from when it has read a request,
  and on a starved machine the handshake before that took up to 1.7 s. **This is not mended.**
- `secure` got a 429 for a good read just after such a restart. That is a documented answer, which its check does not allow. `retention`, when run alone, tries forgeries against checks that it has switched off. Neither test has been changed.

## Again, at `4e4a3fa`

One change to a node came later: a large output is [counted sooner](105-keeping-within-memory.md#garbage-that-outruns-the-collector). After that only the tests were run.

| Run | Result |
| --- | --- |
| Simulator, seeds 1 to 10,000 and those that have ever failed | No violation. |
| `keelhaul chaos` on 74 clusters | 1,968 faults, no violation. The slowest resumption took 7.1 s. |
| The audit, one plan on each eight-core machine, with the seeds that had failed | 34 of 37 plans held. `contract` had one answer 1,016 ms late, where 1,000 is allowed. `secure` and `retention` failed as before. |
| Four of those plans at `d9d029f`, for comparison | Two had late answers, 21 and 1. So those are not new. |

The 429 in `secure` looks needless. Its record has a few every second, on idle nodes, most of them answered within a millisecond. We think that a request whose own time is up
when it meets the queue is refused as if for overload, which would also make `status` call the node overloaded. It is not mended.

## At full size

300 nodes on 60 machines, with keys. The load and the old code's runs are those of [103](103-an-outage-of-questions.md). Each cell is one run, in seconds from the heal: every shard served, the backlog answered, the last fee charged. The aim for all three is 15.

| | The old code | `91bf0b8`, `Retry-After` up to 4 s | `9566acb`, up to 2 s |
| --- | --- | --- | --- |
| A split of 24 s under plain HTTP | 21, 22, 22 | 16, 17, 16 | 12, 16, 15 |
| And three machines on two of their five cores | 50, 52, 53; only once the load had stopped | 16, 18, 17 | 22, 33, 33 |
| Five minutes, with those three, under Go clients | | | 23, 39, 39 |

The outage no longer feeds itself: every run came back under full load. **But only one figure of those was clearly within 15 s.** The tail is the slowest machine's own backlog. It has no idle time, refuses steadily, and keeps its shards,
while the rest of the cluster is back to normal after about 12 s. Nothing moves shards away from a machine that is merely slow, and in that time nothing could without adding to its work.

The last column's machines were slower: 7% of their time was stolen, and the p99 before the cut was 52 to 68 ms, against 34 in the column before and 23 with the old code. So we cannot tell how much of that is the code's.
The cost of a handler ([111](111-late-answers-in-a-flood.md)) came in between, and is timed by the clock, which overstates it on such machines. That is the first thing to rule out.
