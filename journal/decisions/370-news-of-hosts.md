# News of hosts

**Problem.** When a zone fell silent, the longest wait was 1.7 s. Followers, the Go client and forwarding nodes each waited for a time-out of their own, of 1 to 1.2 s.
With elections after 240 ms it was still 1.3 s, since the other two had not changed.

| Option | Finding |
| --- | --- |
| A shorter time-out in the client | A guess. A busy host answers after 100 to 500 ms, and each wrong guess puts a batch in doubt and sends it twice. |
| Send a late batch to a second node too | The same cost, whenever a host is slow. |
| **The new host says so** | The election is the evidence, and nothing is sent twice without it. |

## The client

For two seconds, a node's answers to batches name the shards that it has taken over, with their tokens. The client moves those, and ends its requests to the old host if that has been silent for 100 ms.
Their messages go again at once, in doubt. No back-off, breaker or slow start is involved, unless the shard was stranded.

The prototype stopped there, and helped only a client that sends to the new host anyway. One with a single busy actor would never hear.
So after 250 ms of silence it asks the shard's other replicas, whose brief status lists all that they host. Four such questions are out at most, and they begin later if the node is far or busy.

We meant to delete the client's own rule for a silent node. It stays, since no news comes for a node that only this client has lost.

## The router

The transport says when a watched peer falls silent. The router then searches for that node's shards, by the questions that it already had, and ends its calls there once another node hosts one.
So a silence that passes puts nothing in doubt. Mail takes the same way. We did not fold silence into "willing", as the prototype did: that would have stopped the search for a detour round a cut link.

Replication watches only its own leaders. The router therefore has a node watched when it has answered nothing for 50 ms, 32 nodes at most.
That failed at first: a peer that has never answered a probe may be any distance away, and is not judged. The router now has one probe sent with its first call.

## Measured

Nine nodes of three cores in three zones, with TLS, took 40,000 events a second, and one zone was frozen for 22 s. The two commits ran in turn on 32 cores, from which the host took much time.
A pair is the p99 of the median second and of the worst, in ms. No event was unsent or wrong.

| Round | Commit | Longest wait, ms | All up | Zone down | Zone back | µs an event | Cores waited for their host, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `250e6a50`, quick elections alone | 1,491 | 80 / 786 | 73 / 1,335 | 37 / 117 | 319 | 551 |
| 1 | `5864aff4` | **395** | 49 / 142 | 19 / 37 | 35 / 86 | 298 | 286 |
| 2 | `250e6a50` | 1,319 | 20 / 42 | 28 / 49 | 28 / 75 | 303 | 300 |
| 2 | `5864aff4` | **303** | 22 / 26 | 16 / 24 | 17 / 45 | 291 | 167 |
| 3 | `250e6a50` | 1,319 | 34 / 51 | 35 / 59 | 32 / 55 | 305 | 271 |
| 3 | `5864aff4` | **434** | 29 / 58 | 17 / 30 | 17 / 41 | 289 | 142 |

The later commit has many other changes, so only the longest wait is this one's. It met the aim of 500 ms in every run, and the p99 of 25 ms in one.
On four cores at 3,000 a second, the longest wait was 322 ms with a frozen zone, and 276 ms with its packets dropped.

**Left.** The Python and TypeScript clients do not read the news. One that sends straight to the silent host still waits out its attempt.
