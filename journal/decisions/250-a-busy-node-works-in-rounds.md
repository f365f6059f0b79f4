# A busy node works in rounds

## The problem

On nine nodes of three cores an event cost about 350 µs at 40,000 a second, against 140 on three saturated nodes. The zone's target needs under 150.
Nine nodes have 128 shards, so a shard gets an event only every 3 ms. Each shard judged itself quiet, and nearly every turn had an entry of its own.

## Where it went

Three nodes on three cores, with TLS, random ids and Zipf keys, by `perf`, on a machine that was busy with other work. Go's own profiler saw only a part of such short bursts, and put the log's syncs at under half of their share.
Cells are µs an event on all nodes, from one run each. The second column also has a day's work on the client, the host and the memtable, and another rate, so it shows what is left and not what rounds gained.

| Stage | Before: 6,000/s on 8 shards | After: 12,500/s on 16, rounds of 8 ms | The prototype, saturated |
| --- | --- | --- | --- |
| The log's writes and syncs | 69 | 17 | 6, with the next four |
| Go's scheduler and monitor | 55 | 16 | |
| Raft | 50 | 16 | |
| Peers' sockets and TLS | 44 | 16 | |
| Clients' sockets, gateway, router | 50 | 24 | |
| Turns | 53 | 35 | 11.4 |
| Applying, less the memtable | 31 | 11 | 3.6 |
| The memtable | 28 | 14 | none |
| Answers, mail, timers | 14 | 11 | |
| The collector, and the rest | 15 | 8 | |
| **All** | **408** | **168** | **21** |
| Syncs; packets between nodes | 0.6; 0.9-1.4 | 0.06; 0.25 | |
| Context switches; allocations | 3-4; 205-270 | 0.7; 87 | |

Both have about 770 events a shard a second, as the target does. The prototype has no store, reads, mail between shards or recovery.

Dividing stages by counts gives the fixed costs, with cold caches: **an entry about 90 µs** over its three replicas, **a sync 130**, and **a packet 50** with its wake-ups.
Three saturated nodes on the same cores took 74 µs an event over 100,000 keys. That is what the thickest batches cost, and so the roofline of any pacing. A node that leads 14 shards and has six peers pays 14 entries, 12 packets and some three syncs for a round, or 2.3 ms.
At 11,000 events a second that is 51 µs an event with rounds of 4 ms, and 25 with 8 ms. Mail, reads and the clients' requests add packets of their own.

## The design

`internal/replication/rounds.go` counts the writes that find another under way. From 500 a second for each core, sessions keep their entries open until the node's next round, and then all propose together.
Rounds fall on multiples of their period by the wall clock, so a follower's leaders share its syncs. The period is 2, 4 or 8 ms, by the rate, and grows only up to twice what a commit takes.
An entry of 32 KiB waits for nothing. [220](220-one-entry-a-shard-for-each-batch.md) tried the like at all loads, and was reverted for what it did to the lightest.

## Measured

Nine nodes of three cores on one machine of 32, as in the zone's drill but with nothing failing, for 6 s. Each line is one sitting of one build, with a switch that is not in the repository.

| Events/s | Change | µs an event | p50, ms | The median second's p99 | Entries; syncs an event |
| --- | --- | --- | --- | --- | --- |
| 40,000 | No rounds | 358 | 4.2 | 13 | 0.96; 0.40 |
| | **Rounds of 4 ms** | **260** | 6.3 | 13 | 0.56; 0.16 |
| 100,000 | Rounds of up to 4 ms | 167, 169 | 19, 9.9 | 70, 42 | |
| | **Rounds of 8 ms** | **146, 130** | 12.9, 11.5 | 46, 28 | |
| | Up to 4 ms, and 64 shards | 151, 154 | 11, 8.6 | 47, 32 | |
| | Up to 4 ms, and a sync waits a quarter of a round for the peers | 167, 158 | 9.9, 8.9 | 48, 36 | |
| | Up to 4 ms, and no timer slack | 181, 178 | 9.6, 8.7 | 47, 42 | |

The first figure of each pair is from a round in which the host was noisy. Thirteen more runs of the first sitting are left out: their load fell behind its own schedule, by up to seconds, for a limit in the client and for stolen time.
So is one of the second, at 170 µs, whose load fell a second behind.

Two smaller steps were measured only on the three nodes, one run each in turn, at 12,000 a second with rounds of 4 ms. Runs of one build differ by a tenth there, so neither gain is established.

| Step | µs an event |
| --- | --- |
| Rounds | 184 |
| A packet's appends wake the writer once, and a sync's acknowledgements share a packet | 166, with no fewer packets |
| Followers' appliers are woken in turn, each for 32 KiB, and the trail makes less garbage | 146 |

### The zone's drill

With all of that day's work, [251](251-what-the-collector-did-to-the-tail.md) included, one run each on a quiet machine. Cells are the p99 of the median second and of the worst, in ms. The goals are 25 and 100, and no wait of over 2 s.

| Events/s | All up | Zone down | Back | Longest wait | µs an event | Unsent; wrong |
| --- | --- | --- | --- | --- | --- | --- |
| 100,000, in [247](247-the-new-engine-measured.md), on a noisy host | 3,867 / 5,243 | 11,403 / 12,648 | 16,908 / 19,661 | 21,234 | 224 | 1.6 million; 0 |
| 100,000, before 251, with 64 shards, rounds of 8 ms and the waiting sync | 25 / 137 | 253 / 684 | 236 / 668 | 2,900 | 138 | 0; 0 |
| **100,000** | **20 / 24** | 52 / 57 | 72 / 176 | 2,966 | 156 | 0; 0 |
| 70,000 | 18 / 43 | 40 / 56 | 54 / 90 | 2,179 | 200 | 0; 0 |

**The target is met with all nodes up, and missed otherwise.** We have no profile of those nine nodes with the zone down. By the means, the survivors then use most of their cores.

Overloaded nodes in that sitting had rounds of only 4 ms. Behind a backlog turns come in larger writes, so the rate of writes falls. Since then slow commits lengthen rounds by themselves too.
To go by commits alone cost closed loops of 8 and 32 callers 20 and 27%, and was dropped.

Three more runs at 100,000 followed that change, on a noisy host. All were worse than the quiet one, so they cannot say what it gained. None had a wrong answer or an unsent event.

| | Stolen, s | All up | Zone down | Back | Longest wait | µs an event |
| --- | --- | --- | --- | --- | --- | --- |
| As it is | 176 | 75 / 102 | 128 / 326 | 143 / 403 | 3,768 | 167 |
| Rounds always of 8 ms | 501 | 25 / 34 | 70 / 81 | 121 / 144 | 2,982 | 144 |
| Likewise, and 64 shards | 348 | 19 / 47 | 55 / 70 | 885 / 2,376 | 3,277 | 140 |

Rounds of 8 ms again took a seventh less CPU than the rule's. A node that could tell callers that wait for their answers from those that do not could have that gain. It is the next thing to try.

A fresh `default.pgo` showed no gain: 155 µs against 151, in the one quiet pair.

## What it costs

Closed loops of plain HTTP, on three nodes of one core, in events a second:

| Callers | Without rounds | With |
| --- | --- | --- |
| 1 | 671, p50 1.30 ms | 678, p50 1.32 ms |
| 8 | 2,783 | **2,351** |
| 64 | 7,601 | 7,711 |

So a few callers that each wait for their answers can lose a sixth. We first set the period by the rate alone. By arithmetic, 256 connections would then have been held to 32,000 a second on idle cores, and that is why it also follows a commit's time.

## Not kept, and not built

- **The sync that waits for the peers** gained 0 to 6%, and delays every commit. It is the commit "Let a busy node's sync wait for its peers' rounds".
- **Fewer shards** gained 9% with rounds of 4 ms, and should gain half of that with 8. With 64, a node's share varies twice as much, so the default stays.
- **Feeding the third replica lazily** saves nothing while a zone is down, which is when processors are short.
- **One goroutine for all groups.** The scheduler is a tenth of what is left, and much of that is for clients' requests. A slow apply would hold up every shard.
- **Mail on Raft's connection, and reads in rounds,** would save about 5 and 3 µs by the counts, and make both wait longer.
- A commit index already had no message of its own.
