# Designs for the hop

**Problem.** Passing a request on [costs three packets](136-what-the-extra-hop-costs.md) on a lightly loaded cluster, and system calls on a saturated one. With 300 gateways and 300 hosts it also takes 90,000 connections that carry one call a second each.
Commit `d137adb` has the rivals, each behind a variable. The losers are prototypes without their safeguards, and so show the most that they could gain.

## Datagrams

A call and its answer as two sealed UDP packets, with no acknowledgement and no connection. To see what they would replace, we also spread each pair's calls over 25 connections, which makes those of twelve nodes as many
and as idle as those of 300. The machines and the load are as in [137](137-cheap-reads.md#one-follower-is-enough), with a hedge of 3 ms.

| For an event and a read | Packets | The nodes' CPU, µs | Stolen, µs | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- |
| TCP, 11 connections from a node | 17.0, 16.8 | 1,630, 1,580 | 430, 460 | 11, 9 | 210, 61 |
| TCP, 275 connections | 19.2, 18.1 | 1,650, 1,630 | 580, 610 | 16, 15 | 352, 69 |
| Datagrams | 15.5, 15.5 | 1,630, 1,620 | 380, 230 | 10, 6 | 71, 35 |

That was too noisy to decide by, so we ran it again on the new log and placement (`1aac906`), three times in turn, at the target's 3,200 operations a second for twelve nodes, half of them reads. The floor's p99 was 5.0 ms.

| For an event and a read | Packets | The nodes' CPU, µs | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| Before any of this work (`4abc013`) | 18.5 | 2,270-2,430 | 16-17 | 74, 59, 75 |
| **TCP, 11 connections from a node** | 16.4 | 1,710-1,770 | 7-8 | 40, 45, 44 |
| TCP, 275 connections | 17.4 | 1,810-1,890 | 8 | 40, 42, 37 |
| Datagrams | 15.3 | 1,780-1,870 | 7-8 | 34, 26, 27 |

**Idle connections are not the problem that we took them for.** They cost 6% of the CPU, and the acknowledgement that no next call comes in time to carry, and nothing of the tail.

**Datagrams are faster, and are out all the same.** They took a third off p99 on these machines, where a packet is dear, and still missed four times the floor. On loopback they gained nothing. They would need retransmission, and a filter for duplicates,
or a repeated packet could apply a send that had been answered "not applied". Answers of over 1,400 bytes would still need the connections. And under the cluster's key, not a session's, users' data would lose forward secrecy.
This is the closest of our choices. Whoever takes it up again should send a datagram only beside an idle connection, under a key derived from its session, and repeat it over that connection if it is lost.

**A few gateways for many hosts** was not built. In a grid of 17 by 17, each of a node's 32 links would carry 16 calls a second. That is still too few to share packets, and most requests would take two hops, so it would double the cost that matters.

## Running to completion

The goroutine that has the result writes the response itself, and the connection's goroutine goes straight back to reading. It would need writes that cannot block, through TLS, and time-outs of its own.
Its medians were up to 5% better, which is within the spread of the table below, and on the virtual machines nothing in CPU (1,610 µs). **It is out**, for the reason that [130](130-hand-offs-that-cost-nothing.md) gives.

## A writer that yields

We had believed that the transport batches when it is busy. But a saturated cluster still sent 1.8 packets between nodes for each read. Go runs a goroutine that has just been woken next, so a connection's writer
sent the first call alone, ahead of all the goroutines that were ready with theirs. It now yields once, if four calls are under way. **That is in**: reads went to 0.6 such packets, and [a quarter faster](137-cheap-reads.md).

Sends, on three nodes with 12 cores of a quiet box, by [bench/peers](../../bench/peers/README.md), in thousands a second. The box's first round was slow throughout.

| | Uniform keys, 1,024 callers | Zipf, 256 callers |
| --- | --- | --- |
| Without | 52, 61, 62 | 27, 43, 44 |
| Yielding from 2 calls | 57, 66, 68 | 42, 48, 49 |
| **From 4** | 58, 63, 64 | 38, 49, 50 |
| From 16 | 59, 58, 66 | 43, 48, 48 |
| From 4, and running to completion | 53, 66, 71 | 42, 49, 50 |

## A body that follows its head

The [short cut past `net/http`](09-past-net-http.md) took only a request that came in one read of 4 KiB, and a connection that had once left it never came back. Many HTTP libraries write the head and the body apart, and a balancer's connections
last long enough to meet a larger body. The short cut now waits up to 10 ms for the rest of a request of up to 16 KiB. For a client that writes the two apart, a send went from 140, 160 and 177 µs to 124, 147 and 140
(a busy machine, in turn). With bodies of 6 kB the gain was lost in the rest of their cost. A connection that has carried anything else, such as a page of history, still does not come back.

## Where it stands

| Target | Now | |
| --- | --- | --- |
| Plain HTTP to random nodes, half reads: p99 at 4 times the floor | 8 to 9 times on twelve machines, from 12 to 15 | Missed. Over half of each machine's time is still outside the node, with the packets. 300 nodes were not run for this entry. |
| The same with sends alone, at 3,200 a second | 58 to 69 ms, from 77 and 112; 35 by the Go client | The floor was 7.5. The hop's 2.4 packets are what is left. |
| 12 nodes on one machine at 3,200 a second: twice the floor's CPU and p99 | 2,410 to 2,670 µs against 870 to 960, as before; p99 2.8 to 5.0 ms against 1.8 and 2.4 | Missed, on a busy machine. |

In that last case the gateway's connections take 8% of the profile, and `futex` 20%: Go wakes spare threads, for 51 context switches an event. With `GOMAXPROCS=4` one run cost 1,640 µs.
With 2, three runs cost 1,160 to 1,350, but had a p50 of 19 to 31 ms, which we have not explained.
