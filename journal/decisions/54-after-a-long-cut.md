# After a long cut

300 busy nodes took 30 s to serve everything after a cut of five minutes ([52](52-what-broke-at-each-size.md)). We blamed the size of
the backlog. That was mostly wrong: on 36 nodes, the same backlog now goes through in 8 s and not 21. **The heal tipped the cluster into a collapse that fed itself.**

## Where the time went

24 nodes and 12 clients on four cores, at 4,000 events a second, took 42 s after a cut of only one minute. Counters for the whole cluster, a second:

| | Before the cut | 12 to 17 s after the heal |
| --- | --- | --- |
| Turns committed | 4,773 | 657 |
| Sends answered as applied | 4,145 | 35 |
| Sends answered 503 | 1 | 4,038 |
| Syncs | 6,658 | 138 |
| Shards with a host, of 256 | 256 | 120 |

Every processor was busy and the profile was flat. Once an answer takes longer than the client's one second, all work is done too late and sent
again. Each time-out made its shard suspect, each suspect shard got requests of its own with a message or two in each, and those kept the answers
late. Then gossip and leases starved too. Back-offs were not the cause: 205 shards had a host at the first look after the heal, and many lost it again.

## What we tried, in order

Each row adds to the one before, and is one run of `keelhaul drill observe split-long` beside `keelhaul bench`. The machine was shared and noisy.

| Change | Load, cut | All served after |
| --- | --- | --- |
| None | 4,000/s, 1 min | 42 s |
| Raft sends a laggard 8 KiB at a time. It had sent 1 MiB again at every beat. | | 51 s |
| Stranded work sleeps, and a client's backlog goes in batches, two at a time to each host. | | 34 s |
| Failing shards share two requests to each node. | | 27 s |
| None | 3,000/s, 1 min | 33 s |
| All of the above | | 32 s |
| **A client's time-out grows with the node's latency**, up to threefold. A backlog's least batch is 16, not 4. | | **11 s** |
| The same | 3,000/s, 5 min | 30 s |
| Woken reads go 32 at a time, a 429 does not join the backlog, and the heal starts no repairs. | | 36 s |
| **A long-absent replica's replay is put off** by 8 to 30 s, unless its group needs it. | | **10 s**; in a second run **21 s** |

So making work cheaper never ended the collapse. Two things did: not throwing away work that is only late, and not doing at the heal what can wait.
We did not take the earlier changes out again to see which of them are still needed.
The second run missed the promise, and one recorded message was 9 ms over its 15 s. It did not collapse, but drained at 8,000 turns a second where the
first did 13,000, on a tenth of a core for each node. Nothing here makes up for processor time that is not there.

The price of the last row: after a long cut a shard stays at two current replicas for up to 30 s more (since made 45), which [`keelhaul status` shows](22-repair.md#a-replica-that-is-back-but-behind).
The price of the longer time-out: a node that pauses while it is slow is left after up to 4.2 s, not 1.4.

**The needless repairs** showed in a log. The grace period is stretched while a fifth of the nodes are away. For a moment in the middle of a heal
fewer are, and those have been away for five minutes. At least 60 of 512 shards began to move.

## Stranded work

It used to poll: every waiting route of mail each 3 s, a search for each shard on each node, four dials a second to each dead peer, and every
client each shard every 8 s. Now mail sleeps until its node's one watch sees the shard's majority in gossip, a dead peer is dialled every 4 s, and a
client watches the routes. A trickle of trials remains, with a bound for each node and client, because gossip may be wrong.

## On separate machines

36 nodes on 18 virtual machines, about 80% busy, and 20 clients. The cut was 20/16 for five minutes, and stranded 37% of the shards. No answer was wrong.
The last two rows' program also has an unrelated saving in HTTP.

| | All served after the heal | Larger side's p99: before, during | Failed dials a second | Reads refused a second |
| --- | --- | --- | --- | --- |
| 9,600/s, before | 10.7 s | 61, 1,119 ms | 2,336 | 2,542 |
| 9,600/s, up to the longer time-out | 8.8 s | 96, 436 ms | 115 | 181 |
| 13,000/s, before | **21.1 s** | 136, 2,485 ms | 2,338 | 3,395 |
| 13,000/s, all but the replay | 9.3 s | 135, 491 ms | 109 | 309 |
| 13,000/s, all | **7.9 s** | 167, 660 ms | 109 | 304 |

**The larger side is still slower during the cut than before it.** Each of its nodes then takes more sends, most of its shards must wait for their one
remaining follower, and the drill's recorded workload, which is plain HTTP, retries 2,400 times a second. We did not separate these.
Fresh messages also still wait at the heal: their p99 was 1 to 4 s for 6 s, where it had been 3 to 11 s for 12 s or more.

## At full size

One run on 300 nodes at 80,000 events a second, on larger machines than the first ([scale](308-figures-of-earlier-engines.md#splits)): **17.4 s, down from 30, and still over the 15 promised.**
Nothing collapsed. No lease lapsed on the larger side, and its p99 during the cut was 192 ms, not 3.3 s. This time the size of the backlog does seem to be the cause:
some 3.4M events, answered at up to 568,000 a second, with the rate back to normal after 18 s. That reading was only half right: see [49](49-sharing-a-host-at-a-heal.md).
