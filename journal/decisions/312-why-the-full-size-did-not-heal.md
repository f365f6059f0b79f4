# Why the full size did not heal

> This entry came from the snapshot `a5e2b22b` ([315](315-where-version-12-starts.md)). It changed no code.

[The run on 36 machines](296-the-full-size.md), at 817ea52a, served a million events a second with all up. A zone was cut off from second 448 to 538, and the rate then fell further.
We had logs, `vmstat`, nine samples of the counters, and profiles of six nodes. It is one run, and no cause below was tested by a change.

| Seconds | 420-450 | 450-540 | 540-550 | 550-600 |
| --- | --- | --- | --- | --- |
| Thousands a second, by tens of seconds | 1,000 to 1,059 | 767 to 947 | 545 | 579 to 788 |

Two first readings were wrong. "The rate fell to a tenth at the heal" was one load machine of ten, before the heal. And only the zone that was cut off logged unavailable shards.

## 1. The heal: snapshots stopped their senders' commits

**Counted.** By second 599 the returning nodes had received 56 GB of snapshots and installed 69, beside 26 GB of log.
In that minute all writes of a survivor waited for a flush 47 times, on 12 of the 24, for up to 4.5 s at a time and 13.6 s on one node. Each followed an eviction of 2.5 to 8 s; those logged before the heal took 35 ms at most.
That is `open_snapshot_stalls_writes`, for which [305](305-what-writes-wait-for.md) had expected about a second. Stalled nodes then lost their hosting wholesale: one gave up all 24 shards during a wait.

**Why snapshots, by arithmetic.** No line logs it. A shard's log grew by about 0.9 MB a second, so a node's by 3.5 GB in the outage. `roomForLogs` allows half of what is free beyond the reserve of 4.3 GB. So that needed 11.2 GB free, on disks of 25.

| Least free in the outage, GB | Survivors | Of which waited over 4 s after the heal |
| --- | --- | --- |
| 9.5 to 10.8 | 8 | 8 |
| 10.9 to 11.3 | 7 | 3 |
| 11.4 to 12.3 | 9 | 0 |

Larger disks would only put it off: the logs' other limit, 8 GiB, lasts under four minutes at this rate.

**Why machines were idle, inferred.** Each load levelled off near 210,000 unanswered events, and later ones left up to 40 s late on the one that we checked. A client's room is shared by all hosts, so one stalled host can fill it.

We changed no code. More room for logs risks [full disks](../bugs/replication/bug-log-for-a-dead-node-fills-the-disks.md), and ending the second write of a window is the redesign of 305.

## 2. The outage: three nodes had no processor to spare

| Seconds 470-535 | Shards | Idle | Mean batch, ms |
| --- | --- | --- | --- |
| n12, n13, n15 | 32, 23, 25 | 9 to 14% | 268 to 341 |
| n0, n4, n17 | 8, 11, 12 | 26 to 35% | 44 to 73 |
| The other 18 | 16 to 27 | 10 to 28% | 61 to 140 |

The first three gave 53% of the answers `overloaded`, and 71% of `predecessor_missing`. No survivor had over 6% stolen, or waited over 1.2 s in all for its store.
Shards alone do not explain it: n9 made 50,000 turns a second with 25% idle, and n13 37,000 with 13%.

The unevenness was old. Of the 305 logged moves, 164 came before the run, 68 in its first five minutes, none in the outage, 3 in the heal's minute and 70 later. n0, n4 and n17 had lost shards as slow machines.
**The early return of [304](304-hosting-at-the-peak.md) moved one shard in 90 s.** We guess that is because it needs 12 s without a report of overload, and over half of the survivors made one when we looked.
Even hosting would hardly have sufficed: the survivors were 17% idle on average, at 826,000 a second.

## 3. The tail at 400,000 a second

In seconds 20-120, the median second had these figures.

| Stolen from the load's machine | Loads | p50, ms | p99, ms |
| --- | --- | --- | --- |
| None | 2 | 18 | 80 |
| 11 to 25% | 7 | 22 to 27 | 87 to 98 |
| 56% | 1 | 31,000 | 32,000 |

So a robbed load added 7 to 18 ms, or fell behind altogether. Two others, after losing 30 to 50%, were 5 and 15 s behind at the peak. **Percentiles over all loads measure those machines.**

The 80 ms are the cluster's. Its own batches took 15 ms on average, and 0.9% over 75 ms. Nodes had 6.6% stolen, and one 44%. Most of those with under 1% stolen had at most 0.3% of their batches that slow, and the worst, with 19%, had 12%.
But the correlation is only 0.44, and a commit needs a second machine, so we cannot give stolen time a share. A bare replicated sync had a p99 of about 3 ms on the median machine, and 27 on the worst.
The nodes were not lightly loaded either: only 35% was idle, since batches were thin.

## 4. The cost

| Thousands of applied sends a second | 414 | 598 | 999 | 826, zone down | 699, back |
| --- | --- | --- | --- | --- | --- |
| µs for each, in the nodes' processes | 286 | 225 | 162 | 153 | 233 |
| Sends in a batch | 4.6 | 6.5 | 11.6 | 18.8 | 15.8 |
| Turns in an entry | 5.0 | 8.0 | 20.6 | 23.9 | 17.3 |

With all up there were about 90,000 batches a second, whatever the rate. [Nine machines](283-rehearsal-on-nine-machines.md) took 149 µs at the peak's rate for each core.
These are the shares of six profiles at second 425, by goroutine, times 162 µs. Those of the nine were grouped separately, so they compare only roughly.

| µs | 36 machines | Nine |
| --- | --- | --- |
| Turns, of which 14 read the store | 58 | 36 |
| Clients' TLS, HTTP and gateway | 20 | |
| Applying | 19 | 27 |
| Peers' transport | 16 | |
| Answers, mail and serving peers | 12 | |
| Merges | 12 | 7 |
| Flushes | 9 | 7 |
| Raft's rounds and the write-ahead log | 7 | |
| Collector | 3 | 13 |
| The rest | 6 | |

Outside the process each machine used 1.4 cores more, which is 23% of its work and 49 µs. We take that for the tunnels, though it has the kernel's other threads too. On nine it was about one core.
No process had over 7.3 GiB resident in any sample, of the 16 allowed.

## 5. Ten times the size

These are guesses from the above.

1. **Batches of one.** A client of 100,000 a second would have about one send in a batch for each of 360 hosts. At 4.6 an event already costs 286 µs. Clients would have to divide the keys among them.
2. **The slowest host.** Among 360 one is nearly always stalled or robbed, and every client has messages for it.
3. **The heal** is no worse for a node, but ten times as many can stall.
