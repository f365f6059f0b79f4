# Batches and lanes in the client

All figures are from the client against real gateways on the in-memory network, in virtual time: three nodes, a round
trip of about 2 ms, Poisson arrivals, no service time. They show the policy and nothing else.

## When to send a batch

Waiting a fixed time taxes a quiet client. Instead a node's lane sends at once while it has fewer than K requests out,
and otherwise gathers messages until one returns, for 2 ms at most.

| K | 500/s: p50, p99 in ms | 20,000/s | sends a request | 200,000/s | sends a request |
| --- | --- | --- | --- | --- | --- |
| 1 | 2.12, 4.01 | 2.88, 4.23 | 9.4 | 3.17, 4.29 | 113 |
| 2 | 2.01, 3.09 | 2.55, 3.98 | 6.0 | 2.89, 4.16 | 63 |
| **4** | 2.00, 2.43 | 2.33, 3.47 | 3.3 | 2.64, 3.93 | 33 |
| 8 | 2.00, 2.44 | 2.13, 2.91 | 1.7 | 2.35, 3.58 | 17 |
| 64 | 2.00, 2.43 | 2.00, 2.44 | 1.0 | 2.03, 2.46 | 2.1 |

Four is the least that adds nothing at a low rate. Each doubling beyond it buys a few tenths of a millisecond for twice the requests.

## What may share a batch

A batch is answered when its slowest send is. With one shard of eight stranded, at 5,000/s, the *other* shards saw:

| | p99 in the first second | p99 from the third on |
| --- | --- | --- |
| One lane a node | 1,324 ms | 1,335 ms |
| A lane of its own for a shard that has failed | 1,282 ms | 3.0 ms |

The first second remains: until a send has timed out, nothing marks the shard. Curing that needs a batch route that answers
each send as it finishes. The same goes for a send that waits at its host for a predecessor that was turned away.

**A wrong guess.** At first any failure made its shard suspect. A test with one hung actor then saw 5 of 1,000 messages to a
neighbour held up, because they were put in the failing shard's lane. Now a shard is suspect only if nothing
has worked there since the failed request left.

## Leaving a node

A node is told to answer within 1 s, with 503 if need be, so 1.4 s of silence can only mean that the node itself is gone.
No message is risked on it again until a probe succeeds. An advertised address starts out unproven in the same way, and the
probe compares the cluster's id: `127.0.0.1:7700` may well be somebody else's cluster.
