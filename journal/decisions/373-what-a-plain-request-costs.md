# What a plain request costs

**Problem.** By plain HTTP three nodes on 12 cores take 75,000 events a second, and the aim is 150,000. That needs 80 µs an event. **The aim is missed, and nothing was changed.**

**Method.** Three nodes shared three cores, with TLS and data in memory. A fourth core kept 1,024 connections busy, on uniform keys. Two runs took 94 and 147 µs an event, on a busy machine.

| For one request, over all nodes | Counted | Least |
| --- | --- | --- |
| Reads | 2.4-2.6 | 1 |
| Writes | 1.5-1.7 | 1 |
| Switches between threads | 0.4-0.6 | |
| Hops between nodes, by the placement | 0.67 | 0, if the caller knows the host |

By the code, the caller's socket accounts for three of those calls: the request, the answer, and a read that finds nothing yet. Forwarding and replication together have about one, since the transport already shares its writes.
So to forward in batches would save no system call.

| Share of one node's CPU, in the second run | % |
| --- | --- |
| The connection's goroutine | 41 |
| of which the answer's write, with TLS | 13 |
| of which the request's read, with TLS | 8 |
| of which the gateway and the router | 17 |
| The transport's readers and writers, with Raft's | 14 |
| Turns | 14 |
| Applying | 13 |

The profile is flat. What could go cheaply is small: the empty read (2-3%), hashing the token three times (2%), moving the deadline (2%), and a timer (1%).
Each is less than this machine's noise, and the first two touch code where a mistake hangs a connection or leaks a token's timing. We made none of them.

**What stands in the way.** The Go client's events cost 50 µs, in full batches, and a socket adds 24. That leaves 6 µs of the 80 for HTTP, TLS and forwarding, which take about 40.
So 150,000 needs the engine's own cost to fall by half, or callers that go to the host, which `Keelhaul-Host` lets them do.

## One actor

With overlapping chains, one actor's limit is its lane. That ran for 2.5 s of a profile's 4, at about 54,000 turns a second: 12 µs or more a turn, and so at most about 85,000.
The program's code has 40% of that, and half of it is the message's digest. The append and the look for the id have 16% each. The aim of 100,000 needs the digest to be made before the turn, on another thread.
