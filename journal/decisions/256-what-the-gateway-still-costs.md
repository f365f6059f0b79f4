# What the gateway still costs

## The problem

Plain HTTP had 4.4 times PostgreSQL's rate, against a goal of 8. We suspected forwarding: two of three sends reach a node that is not their host, and each is a call of its own between nodes.

## Forwarding in batches: not built

Three saturated nodes on three cores, with TLS, uniform keys and random ids. One run each, on a busy machine.

| Sent as | CPU an event, µs |
| --- | --- |
| The Go client's frames, each to its host | 57 |
| JSON batches of a hundred, to any node | 61 |
| A request each, to any node | 110 |

So forwarding and the parsing of JSON together cost 4 µs. The transport already joins calls into one write, and the host joins them into one task.
A call for a whole batch might save 2 or 3 µs, and would need partial answers, so that one slow actor did not hold up other clients' sends.

## Where a single request's time goes

| Part | Share of the nodes' CPU |
| --- | --- |
| Writing the answer, with TLS and the kernel | 14% |
| Reading the request, likewise | 8% |
| Parsing its head | 3% |
| The gateway, the router and the hand-over to the host | 19% |
| All else: peers' sockets, turns, replication, the store | 56% |

No function of ours in the first four rows has much over 1% to itself. We changed none of them.

## Connections that left the express lane

After a failover, `net/http` kept 5% of a node where it had had 0.8%. The backlog's large batches had taken the client's connections out of the express lane, for good.
To take one back from `net/http` would mean knowing what its buffer holds. So the node closes it, after 500 small requests in a row, and only for our own clients. We have not measured the gain.

## Where plain HTTP stands

Three nodes on 12 cores with TLS, in turn with PostgreSQL, for 3 s a phase on a noisy host. **Both goals are missed.**

| | Keelhaul, thousands a second | PostgreSQL | Times that | Goal |
| --- | --- | --- | --- | --- |
| Uniform | 45, 60, 78 | 9.1, 9.3, 12.7 | 4.9, 6.5, 6.1 | 8 |
| Zipf | 21, 54, 40 | 2.9, 2.5, 3.9 | 7.1, 21, 10.2 | 12 |

Only the last pair was quiet. In the second, the disk synced over twice as fast during our Zipf phase as during PostgreSQL's, so we do not count the 21.
