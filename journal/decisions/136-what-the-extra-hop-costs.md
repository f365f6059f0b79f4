# What the extra hop costs

**Problem.** A caller behind a load balancer does not know an actor's host, so nearly every request is passed on. That should add a round trip, 2 ms on our virtual machines.
Yet on twelve of them, at 3,200 events a second, p99 was 130 ms by plain HTTP and 45 by the Go client. We expected to find waste in the gateway and the router.

## The account

A forwarded send, from the client's socket to the mailbox and back, by reading the code:

| | At the gateway | At the host |
| --- | --- | --- |
| Goroutines woken | The client connection's, twice; the peer connection's writer, and its reader | The reader, and the writer. None is started on either side. |
| System calls | Two writes and two reads, and two more reads that find nothing | A write, a read, and one that finds nothing |
| Copies of the body, apart from TLS | Out of the connection's buffer, into the request's encoding, into the frame | Out of the frame, and out of the encoding |
| Timers; contexts | One; none | None |
| Packets | The call, and a bare TCP acknowledgement of the answer | The answer |

**The processor is not where the hop is dear.** In a profile of three saturated nodes with TLS, on a busy machine, everything from socket to mailbox and back, on both nodes, is 34% of a send's time, and a third of that is system calls.
The router's own code is 3%, with its allocations. A local send is copied into the router's request and out again, but never encoded. A second path that spared it this could gain
a part of those 3%, and would have to repeat the retries and the checks of the lease, so we built none. Nor can any work on this path give the 40 to 65% more that the [comparison with PostgreSQL](../../bench/peers/README.md) asks for: a path that cost nothing would give 50%.

**Packets are.** The twelve one-core machines again, at `4abc013`, one run each. The floor's p99 was 5.8 ms.

| 3,200 events a second | The nodes' CPU an event, µs | The machines' | Stolen from them | Packets that they sent | p50, p99, ms |
| --- | --- | --- | --- | --- | --- |
| By the Go client | 1,320 | 2,360 | 250 | 6.4 | 11, 45 |
| By plain HTTP | 1,230 | 2,460 | 340 | 9.2 | 19, 369 |

The nodes do no more work. But a packet there crosses a tunnel on the node's own core, half of each machine's time is spent outside the node, and the busiest were busy three quarters of the time before what was stolen.
Nearly three more packets an event push them over the knee. It then gets worse by itself: retransmissions rose from 2 to 27 in a thousand events, and TCP acknowledges a request apart once its answer takes over 40 ms.

So [137](137-cheap-reads.md) removes packets from reads, and [138](138-designs-for-the-hop.md) tries designs for the hop itself. The only way to be rid of all three packets is to ask the host. An answer that was passed on therefore
[names it](../../docs/http-api.md) in `Keelhaul-Host`, for a caller or a balancer that can use that.

The raw results of all three entries are in [extra-hop.jsonl](../../bench/results/extra-hop.jsonl).
