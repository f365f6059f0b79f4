# Cheap reads

**Problem.** Half of a real caller's requests are reads, and single reads saturated lower than they had at `d9d029f`. On a lightly loaded cluster a read also cost ten packets, nearly as many as a send.

## Why they had slowed

At the host a read had a goroutine and a context of its own. Since the [sandbox](102-handlers-that-kill.md), the view that turns a state into JSON had a second goroutine and a timer, so that it could be abandoned.
A new goroutine has a small stack, and both the store and the JSON encoder need a large one. Growing stacks had gone from 8% of a node's time to 15%. The admission queue, which we had suspected, took 3%.

A read now waits for its barrier as a callback. Only then does it take one of the workers that run turns, whose stack is grown and whose alarm serves for the view too. The gateway makes no contexts for it either.
A reader whose time is up is let go by the group's tick, so that a stuck shard holds no memory for long. And `Keelhaul-Queue-Ms` now includes a read's wait at its host, which it had left out.

Three nodes of one core each, TLS, 512 callers to random nodes, three runs each in turn on a quiet box:

| | Thousand reads a second | CPU a read, µs |
| --- | --- | --- |
| `d9d029f` | 25.5, 26.3, 30.0 | 110, 108, 97 |
| Before | 23.4, 20.1, 25.0 | 124, 139, 116 |
| As a callback | 23.8, 30.7, 34.2 | 120, 95, 84 |
| **and with [a writer that yields](138-designs-for-the-hop.md#a-writer-that-yields)** | 40.7, 40.5, 43.6 | 70, 71, 66 |

## One follower is enough

Raft confirms a leader by a heartbeat to every follower, though one of two makes a majority. The ways to spend less, none of which may rest on a clock:

| Option | |
| --- | --- |
| Wait for the next append, and share its answer | At 133 sends a second on a node, and fewer on a shard, a read would wait 8 ms or more. Not built. |
| A gateway that is a replica vouches for the leader's term | No packet at all, but at 300 nodes one gateway in 150 is such a replica. Not built. |
| **Ask those who made the last majority, and the others if that takes long** | Built: `internal/replication/barrier.go`. It only drops heartbeats, so safety stays Raft's. Once a second all are asked, to find the quickest. |

Twelve one-core virtual machines, 1,920 events and about as many reads a second, by plain HTTP to random nodes. Counts are for an event and a read together. The floor's p99 was 4.5 and 5.8 ms.

| | Packets | The nodes' CPU, µs | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| Before, and before [group commit](129-group-commit-across-shards.md) | 18.4 | 1,940 | 20 | 180 |
| All followers | 17.9, 17.9 | 1,680, 1,600 | 13, 12 | 73, 62 |
| One, and all after 3 ms | 17.0, 16.8 | 1,630, 1,580 | 11, 9 | 210, 61 |
| One, and all after 10 ms | 16.1, 16.0 | 1,560, 1,620 | 8, 9 | 47, 49 |

**Our first choice, 3 ms, was wrong.** It lost half of the saving, since on those machines many round trips take longer, and it added its packets just when they were slow. But 10 ms would be a long wait for
a stalled follower where a round trip takes 0.2. So the wait is now four times the usual one, and 2 ms at least. On loopback, where no hedge is needed, a read went from 10.3 packets to 8.1, the client's included.
At saturation many reads share a barrier, and whom it asks made no difference that we could see.

The price: a read whose usual follower stalls waits for the hedge, where it used to get the other's answer at once.
