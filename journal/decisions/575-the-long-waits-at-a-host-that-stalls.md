# The long waits at a host that stalls

**Problem.** On 36 machines at half of the target, single sends waited up to 7 s at a zone's loss and 20 s after its return ([551](551-the-full-size-after-the-mends-of-overload.md)).
The aim is 0.5 s. **It is still missed.** The Go client's part is smaller now, and the larger part is not the client's.

## What the samples say

All twelve loads had their long waits in the same seconds, and at that rate no send waited over 61 ms to leave the load that we read. So each spell is one host's, and not the open loop's.

| Host | Offered, a second | Took | For | Longest wait | Heap |
| --- | --- | --- | --- | --- | --- |
| n15 | about 18,000 | 300 to 8,000 | 6 s | 7 s | grew from 6.5 to 8.3 GB |
| n16 | about 15,000 | 800 to 3,800 | 8 s | 20 s | grew from 7.5 to 9.5 GB |
| n6 | about 26,000 | 11,000 to 15,000 | 4 s | 7 s | steady; 40 to 54% stolen |

**Our first guess was that the client had starved n15 and n16,** since their batches fell to a dozen sends. But they were no idler than before.
Their time in the kernel rose from 10 to 25% in the second when the heap passed its old mark, stolen time followed, and the spell ended with the next collection.
Over all hosts, 5.7% of the 771 seconds in which memory grew had a mean wait for admission over 25 ms, and 0.7% of the 3,790 others.
We infer that these virtual machines get their memory at its first touch, at a high price. That is a correlation, and we did not try it or change anything for it.

A first-come queue would have kept n6's sends for about 2 s. The rest is the client's.

**At the full rate** hosts were braked for up to 80 s, and sends waited 20 s to leave the load. `Go` blocks when its host has no room, and the load's goroutines each send to all actors.
With bounded memory one such caller must block or drop. We left both `Go` and the load as they are, since a load that dropped those sends would flatter its latencies.

## What was wrong in the client

1. **Any late answer cut the window** to a part of what had been under way, and the least of a round trip's answers held. A stall makes answers late whatever the load. Now each speaks only for its share.
2. The cut ignored that most of a round trip may be commit and distance, which a smaller window does not shorten.
3. Free room in the window lingered for as long as the last wait. Now a quarter of the window goes at once.
4. A busy actor's line always has a place in turn, so its retry waited there, behind the whole backlog.
5. A line's last message did not count by its age.
6. A shard on a detour shared the window of the sound node that it went by. In a scripted test that node's own actors waited 8.0 s, and now wait 0.08 to 0.12.
7. Retries got only the scraps of a full window, and stayed with a host that their shard had left. On real nodes we saw messages wait 6 s twice, where they had been asked to pause for 60 ms.

## A model

Four clients share one host in virtual time, which stalls at random, commits in 150 to 400 ms, and refuses after 500 ms. Keys are uneven.
A cell is the longest wait in seconds, as the mean of eight seeds. The rig and the prototype with its switches are at 64e2af59.

| The host's capacity, over the load | 0.5 for 4 s | 0.2 for 6 s | 1.5, with stalls | 0.9 for 8 s |
| --- | --- | --- | --- | --- |
| Before | 5.8 | 13.9 | 7.9 | 11.3 |
| 1 alone | 4.6 | 11.8 | 5.3 | 7.7 |
| 2 alone | 5.4 | 13.1 | 8.0 | 9.6 |
| 3 alone | 5.2 | 13.0 | 9.1 | 9.5 |
| 4 alone | 4.9 | 11.9 | 8.1 | 8.2 |
| 5 alone | 5.2 | 10.9 | 8.1 | 10.6 |
| **1 to 5** | 3.7 | 8.6 | 2.9 | 6.4 |
| The limit: first come, and commits free | 2.1 | 5.0 | 0.6 | 1.4 |

Differences under a second are noise. In `client/testdata/heal` a host that can do 80% did 46%, and does 78%. Its longest queue rose from 0.3 to 0.4 s.

## Real nodes

Three nodes have a core each, and are stopped at random for half of the time, and one for 80% during 4 s. No answer was wrong. A cell is the p99 in seconds.

The first table is of a machine of 32 cores, whose own host took time unevenly, and least in the last round of the new code. Each round has two seeds. The new nodes also gather single sends.

| Offered | Before | 1 to 6 |
| --- | --- | --- |
| 8,000 | 3.8, 3.4; 2.1, 1.6; 0.9, 1.9 | 2.7, 1.5; 1.6, 1.0; **1.3**, 0.6 |
| 12,000 | 7.0, 6.3; 5.9, 2.0; 3.9, 1.6 | 3.3, 2.7; 3.6, **3.2**; 2.0, 1.2 |
| 16,000 | 11.7, 13.0; 5.7, 6.4; 6.0, 5.8 | 8.2, 4.0; **11.5**, 5.5; 3.8, 2.9 |
| 20,000 | 17.0, 17.8; 12.2, 11.1; 9.7, 11.5 | 8.9, 12.7; 10.7, **11.3**; 5.9, 6.7 |
| Served of 20,000, thousands | 9.5 to 14.2 | 14.6 to 18.6 |

Its worst runs led us to 7. These seven pairs are at 18,000 a second, on four cores of a crowded machine, with the same nodes for both clients.

| | Where the old client fell behind | Where it kept up |
| --- | --- | --- |
| Before | 12.6, 7.6, 7.4, 7.2 | 1.1, 2.6, 2.9 |
| 1 to 7 | 7.6, 3.3, 6.5, 4.0 | **2.5, 4.1, 3.9** |

The bold ones are worse. **So there is a trade:** the window stays wider, and when a deep spell begins, two to four times as many sends are refused.
We chose it because the long waits are the fault. The noise hides what 7 gains alone: in three rounds without it the p99 was 2.8, 2.0 and 8.3, and with it 4.1, 2.5 and 6.5.

## What failed

- A smoothed wait in place of 1 gained little, since the cut is still reckoned from what happened to be under way.
- The least wait of the last second, as in CoDel, gained as much as 1, with more refusals.
- In the model, a cap of 200 ms on a 429's pause and attempts of 4 s each gained no more than the noise.
- To let refused messages pass the retries that must go apart (6e40340e) showed no gain in two runs, and is not in.

## What is left

- Windows only multiply, so clients' shares of a host drift apart. One client alone had 6.7 and 4.8 s in the second and fourth cases. Adding 16 to each window gained about 0.7 s there, with more refusals, and is not in.
- A refused message still waits up to 4 s among the retries on real nodes.
- `slow_commits_outlast_a_go_clients_attempts` stays open. The windows of gateways, Python and TypeScript keep the old rule.
