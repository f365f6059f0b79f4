# A heal with no time to spare

**Problem.** `keelhaul drill split-directory --hold 5m --load 6000` puts 300 nodes, with keys, and eighteen clients on one machine of 32 cores. After the heal it took 26 s to serve
everything, where 15 is promised. Without keys it took 12.7 s, so we blamed TLS. That was only part of it.

A cut of 140 s fills the load's queues just as well, and failed too: 19.7 s. We profiled the whole machine through it, counted connections, and had every client log every request.
Some 400 threads were ready to run on the 32 cores, and four things showed.

- **Handshakes were about a fifth of the work**, not most of it. But they were the part that fed on itself.
- **A slow client made itself slower.** A message that found a request out started another, on a new connection. An answer that came after 1.4 s lost its connection, and its node was
  probed and avoided. In 15 s the clients opened 10,000 to 15,000 connections, and gave up on 1,400 to 3,600 requests that were only late. They often ran out of file descriptors.
- **A backlog's batches never grew.** They are sized to be answered in 0.7 s, and now even one message took that long. So the backlog went in batches of about ten, which cost the most for each message.
- **The nodes opened 10,000 connections to each other in the first second.** Many had nothing to carry: a peer that had been asked anything during the cut was still being dialled.

## Options

Each row adds to the one before, and is **one run** with a cut of 140 s. The same code varied by 4 s, so only the step in bold type is shown by its time alone.

| | Served after | Clients' new connections | Requests given up |
| --- | --- | --- | --- |
| Before | 19.7, 16.9, 21.0 s | 13,700, 9,600 | 1,400, 2,300 |
| A combining lock in the client | 20.9 s | 11,100 | 3,600 |
| A peer that is held dead is dialled only when it is wanted anew | 14.7, 17.7 s | 15,100 | 3,000 |
| One timer for all that waits on stranded shards. Time-outs that follow all nodes' latency. A request waits for a busy connection as long as opening one takes | 23.3 s | 12,100 | 3,900 |
| **The client recognises congestion**, and nodes resume each other's TLS sessions | **13.1 s** | 7,200 | 11 |
| A probe asks only for the node's own standing | 11.2 s | 6,000 | 200 |
| A plain mutex again, as in `6ab9545` | 10.7 s | 6,600 | 140 |

**What worked is one signal with four uses** (`client/congestion.go`). When fresh requests to all nodes have slowed by 350 ms, messages wait for the request that is out, requests wait for a connection,
a late answer is still awaited, and a backlog is paced only by the time that it adds. Below that nothing changes. The price is that under congestion a message may wait twice as long, and a node that really is paused is left later.

**Sessions.** We had turned tickets off, so that every connection would prove a key still in force. The tickets' key is now derived from the whole secret, so any step of a rotation voids them, and
a session from one node is good with all. That spares the certificates, which were some two fifths of a handshake in the profile. The key exchange stays, with its post-quantum half. We did not time this alone.

**Probes.** A client asked `/v1/cluster` whether a node was back, and the node surveyed 4,096 shards to say yes. That took a core, just when there was none.

## Wrong guesses

- **The client's lock.** Requests seemed to wait 1 to 3 s for it, and 0.2 s for their answer. So we built a lock whose first waiter does the work of all the others (`dd906ce`). It changed little, and a trace showed why:
  *our own logging* took one mutex for all clients, under theirs. The first three rows, but for 19.7 and 17.7, carry that flaw, and so do the counts given for the old code. What waiting was left came mostly from thousands of timers, one for each stranded shard and read.
  With those gone the two locks are equal, and the plain one stays.
- **Waiting for a connection as long as opening one takes.** It is the textbook rule for renting or buying, and saved no connection. It weighs this request's time, and the cost is everyone else's.
- **The drill's way of dialling** into its network namespace ties up a thread. We changed it, got 23.1 s for 23.3, and put it back. The run of 13.1 s still had the change.
- **The drill starves its own clients.** It does: they get two or three cores between them. But with the nodes at a lower priority the old code still took 20.6 s, and nodes lost their leases.

The drill's load, limits and timing are as they were. Of these, only the lock is in the history.

## The result

The cuts in this table lasted five minutes, and no answer was wrong.

| | Before | Now |
| --- | --- | --- |
| The drill that failed | **26.4 s** | 13.3 s (`6ab9545`) and 14.2 and 13.8 s (`3e165e6`); 13.0 s a little earlier |
| `split-long --nodes 100 --load 26700 --rate 170 --insecure`, three runs each in turn on a quiet machine | **19.1**, 15.0, 14.6 s | 14.3, 14.7, **17.5 s** |
| The larger side's p99 during those cuts | 398, 276, 264 ms | 235, 174, 175 ms |
| `keelhaul bench local`, likewise: p99, and events a second when saturated | 6.7 ms, 143,000 (medians) | 6.6 ms, 142,000 |

**The first now keeps the promise, narrowly. The second gained nothing, and still breaks it in one run of three.** It is another failure. Those nodes have a third of a core each for a whole node's load,
and 1.3M queued messages simply take the machine 20 s. In a traced run the fresh requests took 100 to 180 ms, which is no congestion, and the timed client's last messages were those that the busiest hosts had refused.
Each refusal costs a line a rest of 1 to 2 s and then a trial of one message, which may be refused again.

So we let a refused line stay in its backlog's lane, after a rest of at most half a second (`cf6c910`). With `--rate 340 --hold 140s`, three runs each in turn:

| | Served after the heal | Whole backlog |
| --- | --- | --- |
| Resting as asked (`3e165e6`) | **18.1, 16.6, 17.2 s** | 25, 22, 23 s |
| Staying in the lane | **16.0**, 14.4, 13.9 s | 25, 21, 23 s |

That supports the reading, and gains some 2.5 s. **It is out for now**: it is not enough, and it overrides the node's `Retry-After`, whose worth under a lasting overload we have not measured without it.
This variant is plainly the harder one, and the code of that day missed in all three of its runs. [68](68-a-refusal-is-dear.md) goes on from here.

**Distance is not congestion.** At first any latency over 350 ms counted. A reviewer showed that a client 1.1 s away then took 15.9 s to get past a paused node, [where it had taken 8.9](81-an-audit-from-outside.md#clients-on-slow-links).
Now only what exceeds the quickest answer counts, and it takes 10.9 s.

## What it does not do

Mail still connects every host to every other, some 50,000 connections at this size, and a heal opens many of them at once. With a core for each node that should be a fraction of a second.
The quickest answer is that of any node in the client's life. So a client with one node near and the rest far takes itself for congested, and one that
begins amid congestion does not. The Python and TypeScript clients know nothing of all this.
