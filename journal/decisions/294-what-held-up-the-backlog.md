# What held up the backlog

[The second run on nine machines](283-rehearsal-on-nine-machines.md) left three questions. We had its timeline, logs and `vmstat`, and each node's counters and profile for seconds 69-79, 140-150 and 190-200.

## 1. Why sends waited 4.3 s

The zone was cut off in second 89, and all was answered by 94. Between the samples around that, one node had nearly all the trouble.
It had gone from 3 shards to 22 and had 13 to 15% of its time idle. It refused 38 batches, and gave 1,901 of the 1,955 answers of `predecessor_missing`. Only 12 batches on any survivor took over a second, so the rest of the wait was in the client.

We modelled that under virtual time: the Go client, `test/standin`, and a transport that queues batches by their bytes and refuses those that would wait over 250 ms.
There were 6,000 sends a second over 3,000 uneven keys, and the host had 15% to spare. Either it took over a silent node's shards, or it ran at a quarter of its speed for 0.7 s.

| Longest wait in s, median and worst of 30 runs | Failover | Slow spell |
| --- | --- | --- |
| As it was | 1.81, **3.46** | 0.82, 1.86 |
| The same again | 1.82, 2.20 | 0.84, 2.09 |
| The host never refuses, for comparison | 1.79, 1.99 | 0.69, 0.86 |
| No slow start when a breaker closes | 1.60, 2.95 | 0.82, 2.16 |
| A gap is filled though its line's head is unanswered | 1.81, 2.55 | 0.81, 3.08 |
| 8 requests for retries, and not 2 | 1.80, 2.24 | 0.84, 1.06 |
| 64 of them | 1.80, 1.91 | 0.83, 2.44 |
| **Refused messages lead the next batch of first attempts** | 1.81, **1.90** | 0.79, 1.77 |

So the tail comes of refusals. A trace showed why: retries had two requests, each of which took what room the window had as the last returned. First attempts had mostly taken that.
So 181 refused actors left 4 or 16 at a time, over 0.7 s, while newer messages left by 500. Their successors meanwhile timed out at the host, and joined the same queue.

We chose the last row (`sender.turnedAway`). It needs no more connections, and stays within the window and the back-off. Retries that may hang still travel apart.
**It has not been measured on real machines.** The model has no cold actors, and no second move of a shard.

We had first blamed busy keys' chains, and the fifth row says otherwise. A test of the whole client, with a backlog and periodic refusals, depended on whether one message was refused again and again, so the test that we kept is of the sender alone.

**This alone will not meet 2 s,** since reads took that long. What is left:

- A client gives a silent node about 1.1 s.
- `Client.resume` restarts the new host's window at 32 for each shard whose breaker closes, though that host is serving others. That costs 0.2 s in the model. We left it, since it also protects a heal.
- 19 shards changed host a second time, in seconds 92 and 93, while the backlog was at its largest. The overloaded node passed 8 to one that had been 76% idle.
- One slow spell in 30 still took 1.8 s, where the next worst took 0.96. We did not trace it.

## 2. The two stalls

Both were on the two nodes that hosted most, and both fell within the ten seconds of a profile, which may have helped to cause them.

**Seconds 195-197 look like the same fault.** One node had 13% idle, hosted 26 shards and served catch-ups. It refused 15 batches and gave 4,684 answers of `predecessor_missing`; the others gave none. Reads took 0.3 s at most.

**Seconds 144-146 were a stop of about 0.8 s in one node's commits.** 235 of its reads took over 0.5 s. Each node of the other zone had exactly 128 batches that slow, which is all the requests of two clients, and its own zone had none.
With a zone down every commit needs both replicas, so one node stopped a third of the shards, and whole batches wait for those.

It was not an fsync (none over 64 ms), a collector's pause (2 ms in all), the scheduler (no round over 0.1 s) or stolen time (1%). The node was 47% idle, and had just written 150 to 310 MB a second for five seconds.
That leaves the two waits in `Store`'s commit as suspects: `checkpointer.brake` and `flusher.admit`. We suspect the brake. Entries for absent replicas must be spilled, which is paced as background work until the log is long,
and this node's checkpointer ran for 0.53 s of that profile, against 0.70 to 1.31 on the others. **That is not proven, since neither wait has a counter.** They should get one before the next run.

## 3. Hosting

**By the log, no node was taken for grey.** Every move came on the slow rule's beat of 3 s, and the first took half of each node's shards, as only that rule does. The 20 "moves" are lines of the log.
The first four took 29 shards off four of the nine nodes at once, 15 s after the cluster was founded. One node went from 14 shards to 23 and then to 1, and another to 4 and then to 23.

We have no `vmstat` of the preload, and the log does not say which figure decided. Three of those four nodes later had 17 to 40% stolen, so they may have been slower. The fourth had next to none, and ended as the largest host.
The guard against mere load, `hosting.strained`, needs over a third of the nodes to report an overload.

**The uneven hosting did hurt,** though some of it came from later moves off machines that were being robbed.

| | Zone a | Zone b | Zone c | Even |
| --- | --- | --- | --- | --- |
| Shards before the cut | 21, 3, 15 | 1, 13, 20 | 0, 25, 30 | 14 |
| During it | 28, 14, 25 | 10, 23, 28 | | 21 |

The lost zone had 42% of the turns and not 33%, so the backlog was a quarter larger. The node with 10 shards was 40% idle during the outage, and those with 28 were 22%.
It had seldom had much stolen since second 50, but got its shards back only in second 271: while any replica is away, `HostBalancer.dismiss` counts every sample as a setback.

Three things to try, none of them small enough to do blind: log the figures behind each move, bound a zone's share of the hosting, and let a sound node take back its own shards during an outage.
