# Where the time goes with a zone down

> This entry came from the snapshot `a5e2b22b` ([315](315-where-version-12-starts.md)). It changed no code.

## The problem

The model of 100,000 events a second on nine nodes misses its p99 of 25 ms, and an event costs more than 70 µs ([293](293-the-faster-engine-measured.md)). Nobody had profiled it.

## Method

A third of the model, once, at bee692b3: three nodes of three cores with TLS, 33,333 events a second, and 666,666 uneven keys. One node was frozen for 22 s, and the load shared that one's cores. The machine was busy with other work.
Each node has the model's rate, but fewer peers and larger batches. So this is a floor for the model: it cost 129 µs an event over the whole run, where that costs 134 to 151.

## The profile

Each sample counts for one stage, with its allocations and system calls. The figures are µs an event, over all nodes that ran.

| Stage | Zone down, 18 s | The return's first 8 s | Prototypes, saturated |
| --- | --- | --- | --- |
| Clients' TLS, HTTP and gateway | 11.7 | 12.3 | |
| Router and admission | 5.2 | 5.7 | |
| Host: lanes, screening, activations | 11.8 | 11.7 | |
| Handler and codec | 8.1 | 7.9 | |
| Journal: the turn's record | 6.6 | 6.3 | |
| Answers, mail and timers | 4.6 | 5.1 | |
| Raft and the write-ahead log | 1.9 | 7.1 | |
| Peers' transport | 6.7 | 16.0 | |
| Applying, less the store | 4.4 | 10.6 | |
| Collector | 3.6 | 5.7 | |
| Scheduler, and the rest | 7.9 | 10.0 | |
| **The request path** | **72** | **98** | **12 to 21** |
| Memtable | 4.6 | 14.9 | |
| Reading rows and ids | 6.7 | 8.0 | |
| Flushes and merges | 8.5 | 11.5 | |
| Spilling and reading entries for the absent replica | 2.1 | 7.1 | |
| **The store** | **22** | **42** | **14 a replica,** on a deep store |
| **Together** | **94** | **140** | 40 to 49 with two replicas, 54 to 63 with three |

The path's prototype was measured only as a whole. It has no admission, fences, reads or recovery.

## What it says

- **The miss of 70 µs is the request path's.** The store costs 11 µs a replica, though it is nearly empty here. The path costs twice its aim of 35, and no stage has over a sixth of it.
  That aim is for saturation, where batches are larger: three nodes on these cores then took 76 to 83 µs in all. At this rate, system calls take 11.6 µs, allocations 10.3 and futexes 4.2.
- **With the zone down, the p99 is not a lack of processors on average.** Each survivor used 1.6 of its three cores, and p50 was 5 to 7 ms in all seconds but one. Yet the seconds' p99 ran from 8 to 35 ms, and once to 98.
  No write waited 100 ms for the store. We suspect flushes and collections, each of which can take a core of the three for a while. A profile of CPU cannot show that.
- **The return costs half as much again.** Nearly all of that is sending, logging and applying what was missed. Here no second of it had a p99 over 63 ms, so **the model's waits of a second at the return are not explained.**
- **The longest wait was 1.43 s,** of which the client's patience and the election take about 1.1 ([271](271-the-longest-wait.md)). With two cores a node and 30,000 a second it was 1.79. So what passes 2 s is probably the backlog, which only spare processors shorten.

We changed nothing. The largest stage is an eighth of the whole, so no small change would be told from the noise.
