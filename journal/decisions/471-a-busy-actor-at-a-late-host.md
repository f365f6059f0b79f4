# A busy actor at a late host

**Problem.** On 36 machines at half of the target, one host refused 15% of its sends for 30 s. Its mean time for a batch was 0.2 s, and no read waited a second. Yet sends waited 25 s,
and 54 s in [an earlier run](364-where-the-time-goes-at-full-size.md). So the wait was in the Go client. Only about 17,000 sends of a load were unanswered, which is what three or four busy actors get in that time.

## Finding it

Three nodes had a core each, and one was stopped for 150 ms in every 250. We printed each sender's window and the oldest lines once a second. This is one such second:

| Calls waiting | Lines queued for the host | Room in its window | The oldest lines: calls; in flight; reach |
| --- | --- | --- | --- |
| 24,504 | 30 | 121 of 4,314 | 883, 1, 1; 362, 2, 1; 299, 2, 1; 1,871, 1, 1 |

A line's *reach* is how many calls it may have in flight. It was meant to keep a slow actor's chain within an attempt's time, and was judged by how late the answers were.
But a late host looks just the same, and there a busy actor needs more in flight and not less. Each late answer cut the reach, down to two messages a round trip. An actor that gets 200 a second then falls behind without end, while its host has room.

Commit f7924fff, [our last guess](371-overlapping-chains-and-answers-in-parts.md), lowered the limit from 600 to 100 ms after any refusal, and so made this worse.
It did cure a second fault. New chains kept going behind a refused one, ran out at the host one after another, and each made the line rest again.

## What changed

1. The reach falls only when an attempt has run out in the middle of a chain. That is a fact about the actor, and lateness is not.
2. A line whose first call is being retried sends no new chain behind it. That replaces the rule for the whole host and its 10 s.
3. A refused chain goes again whole. Only after a second refusal does its head go alone. A 425 is no failure of its own, and brings no pause.
4. For a second after a long wait the window widens slowly. A host that wakes answers some batches at once, and each of those had doubled it: we saw 500 to 4,300 and back within seconds.
5. The wait for company grows with the requests that are out. A stalled host had come back to 64 tiny ones.

We kept the pause that a 429 asks for. The same code also means a full disk, and the host knows best.

## Measured

**A model,** in virtual time: half of the batches take 400 ms, a quarter take none, and a share is refused. Ten actors have half of 2,000 messages a second. A cell is the p99 and the longest wait, in seconds, of one run.

| Refused | Before f7924fff | With it | 1 to 4 |
| --- | --- | --- | --- |
| 2% | 0.9; 2.3 | 4.2; 6.1 | 0.8; 2.0 |
| 10% | 2.4; 4.1 | 3.7; 5.1 | 2.1; 3.0 |
| 30% | 6.8; 17 | 12; 14 | 6.0; 7.4 |

Changes 1 to 4 were measured only together, with the first form of 2 (see below). Change 4 alone raised a far client's goodput in `client/testdata/heal` from 82-88% to 91-96%, and its longest wait at the host from 0.2 to 0.3 s.
Change 5 alone took the requests from 6,700 to 2,100, with the same p99. Our first model had an even latency and showed nothing, since the client takes that for distance.

**Real nodes,** as above, with Zipf keys of at most 200 a second, for 14 s on a machine of 32 cores. A cell has the p99 in seconds for three rounds in turn. No answer was wrong.

| Offered, a second | Before | After | Thousands refused: before | after |
| --- | --- | --- | --- | --- |
| 18,000 | 19; 1.0; 0.9 | 5.2; 0.4; **1.5** | 27; 4; 5 | 16; 3; **7** |
| 22,000 | 19; 2.9; 6.2 | 10; 0.7; **7.9** | 24; 16; 17 | 12; 5; **20** |
| 26,000 | 25; 5.0; 13 | 11; **6.0**; 11 | 103; 24; 52 | 14; 17; 15 |
| 32,000 | 28; 15; 13 | 16; 11; **14** | 52; 55; 45 | 26; 13; 11 |

The bold ones are worse, and the machine's host took much time in the first round. This says less than we wished: from about 22,000 the stopped node cannot do its share, and its backlog must then wait whatever the client does.
What is clear is that a host which is far behind spends much less on refusing.

## What failed

- At first no call at all could go behind a gap. After a failover a line has several, and each then waited for the answer to the one before: `TestNewHostEndsTheWaitForASilentOne` failed in a quarter of its runs.
- `slow_commits_outlast_a_go_clients_attempts` has another cause, and stays open.

## Python and TypeScript

These now [hear of a takeover](370-news-of-hosts.md) too. After 250 ms of silence they ask the other replicas, and end their requests once one says that it hosts a shard of the silent node's.
That is a time-out that comes early, so the rules of order and doubt are untouched. They compare no tokens: a node that is wrong passes the request on.

With 24 callers and one of three nodes frozen, the longest wait fell from 2.06-2.10 s to 0.29-0.41 in Python, and from 2.05-2.35 to 0.49-0.55 in TypeScript.
Those are three runs on four busy cores, with old and new side by side.
