# Slow commits that drew sends out

**Problem.** On nine machines with a zone down, one survivor's syncs took 150 to 900 ms for 22 s. No batch took over 0.85 s on average, yet sends waited up to 32 s.
[680](680-why-sends-waited-longer-than-reads.md) had studied hosts that pause, and found no bound on a busy actor in the Go client. Behind slow commits there is one.

## Finding it

Of three real nodes one was frozen, and another's syncs were put off at random for 10 s. The load was light. We printed the attempts of each send that took over 0.9 s.
The worst were of busy actors, and first left the client after 7 s. Once commits near an attempt's 950 ms, a few run out, and then:

1. **Retries had two places.** The first lines to come back took them, with one message each, for a whole slow commit. A line sends nothing behind a head that has failed, so all others stood still for round after round.
2. **A time-out cut a line's reach,** as if its actor were slow. We saw 35 calls in flight, where 200 a second need 240.
3. **The directory moved every shard off the slow disk.** With the third replica down that speeds up nothing. Each hand-over needs several of the slow syncs, and stopped its shard for about 3 s.

## What changed

1. Where a round trip takes over 100 ms, a further request of retries may leave every eighth of one.
2. A time-out does not cut the reach if a lone message has run out in the same batch.
3. A leader whose syncs take over 100 ms does not hand over to the preferred replica, unless the others are a quorum without it. Its graver reasons still count.

## Measured

Two clusters ran side by side on four shared cores, at 2,000 events a second on uneven keys. Both had the changes of 680. A cell is the p99 and the longest wait of a send, and the longest read, in seconds. No answer was wrong.

| Syncs, ms | Before | The client's 1 and 2 alone | The node's 3 alone | All three |
| --- | --- | --- | --- | --- |
| 100 to 350 | 3.2; 3.8; 1.7 | 2.3; 3.2; 1.1 | 1.1; 1.5; 0.1 | 1.3; 1.6; 0.2 |
| 150 to 600 | 6.9; 8.4; 2.4 | 4.9; 5.6; 2.4 | 2.3; 2.8; 0.6 | 1.8; 2.1; 0.3 |
| 150 to 600 | 6.8; 9.1; 2.5 | 3.4; 4.2; 1.4 | 4.2; 7.4; 0.1 | 2.1; 2.7; 0.4 |

The middle columns are of a later sitting. So the hand-overs were the larger part, and the client's changes matter once attempts run out. We did not measure 1 and 2 apart.

A commit there takes up to two syncs, so the limit is 0.7 or 1.2 s. A first sitting of four clusters at once, beside a compiler, was short of processors: all waited 9 to 17 s, and the new code was no better.

We did not rerun the nine machines. Their slow device also wrote only a fifth to two fifths of what the load needed, and no client can mend that.

## What is left

- A window doubles only with each round trip. From 500, that adds about a second when commits first turn slow.
- `slow_commits_outlast_a_go_clients_attempts` stays open, for commits that all take over a second.
- A slow disk that keeps its shards also serves their reads.
