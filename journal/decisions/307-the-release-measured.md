# The release, measured

> This entry came from the snapshot `a5e2b22b` ([315](315-where-version-12-starts.md)). The runs were of that snapshot's code, and the Go client had `InOrderNew`.

## The problem

The manual's figures came from several engines, and [293](293-the-faster-engine-measured.md) had left out the whole load, a full store, light nodes and Restate. The new features had been timed only on a few busy cores.
We could have kept the old figures with labels, as we had. But three quarters of the page then described code that nobody can install. So we measured again, and [moved the rest here](308-figures-of-earlier-engines.md).

**Of the engine's goals, only mail to one actor and the lone caller's wait are met in every run. The features mostly meet theirs.** No check found a wrong answer, and no run is left out: `bench/results/release-0.1.0.jsonl` has them.

## Method

Each sitting had a fresh machine, with 32 cores of an AMD EPYC on a shared host, and three rounds. Where 3d76f26 ran, the two took turns. Cells list the rounds in order.

| Sitting | Commit | What ran | CPU stolen in each round, s |
| --- | --- | --- | --- |
| 1 | 7c411e6b | The peers | 1, 1, 1 |
| 2 | 7c411e6b | The whole load, a full store | 43, 646, 208 |
| 3 | 817ea52a | The features | 65, 10, 19 |
| 4 | 0278aa65 | Light nodes, one actor, mail, failover | 23, 1, 2 |
| 5 | b0edb7fd | `make bench`, the zone | 38, 8, 3 |

The release's last change to the hosting balancer landed after the second sitting.

## Old against new

| | 3d76f26 | The release | Goal |
| --- | --- | --- | --- |
| `make bench`, saturated: thousands a second | 97, 102, 109 | 205, 229, 231 | 300, **missed** |
| CPU an event, µs | 237, 225, 212 | 100, 94, 89 | 70, **missed** |
| p50, ms | 17, 16, 17 | 29, 30, 28 | |
| p99, ms | 99, 73, 69 | 158, 71, 79 | |
| At 20,000 a second: p99, ms | 13.5, 9.2, 10.1 | 8.3, 7.1, 8.3 | |
| States of 2 kB: CPU, µs | not run | 170, 158, 138 | 100, **missed** |
| One hot actor: thousands a second | 39, 29, 36 | 68, 74, 68 | 100, **missed** |
| A lone caller: p50, ms | 1.14, 1.47, 1.41 | 1.13, 1.11, 1.09 | No longer, met |
| 80,000 a second over 40 million: p99, ms | 1,565; 3,736; 129 ¹ | 35, 26, 24 | 25, **missed** twice |
| CPU an event, µs | 292, 288, 283 ¹ | 171, 167, 170 | |
| A full store: thousands a second | 77, 73, 74 ¹ | 125, 125, 101 | |
| Of an empty one's rate, % | 69, 61, 69 ¹ | 71, 102, 74 | 85, **missed** |
| Twelve light nodes: p50, in floors | 4.6, 3.6, 3.8 | 3.6, 3.4, 3.6 | 2.5, **missed** |
| CPU, in floors | 4.0, 3.3, 3.5 | 3.2, 3.1, 3.3 | 2, **missed** |
| Fan-in, of a client's rate to one actor, % | not run | 84, 82, 83 | 50, met |
| Fan-out, of a client's rate to as many, % | not run | 39, 24, 28 | 50, **missed** |
| SIGKILL of the first node: longest wait, s | 0.51, 0.36, 2.37 | 0.87, 0.10, 1.41 | 1, **missed** once |
| Of the worse of the other two | not run | 1.65, 0.57, 1.59 | 1, **missed** twice |
| SIGSTOP of the first node | 2.55, 1.89, 2.83 | 2.22, 1.51, 2.00 | 3.5, met |
| Of the worse of the other two | not run | 2.55, 2.55, 2.42 | 3.5, met |

1. Of 736e9e57, from [147](147-the-final-figures.md), in longer runs on another machine. There was no time to store 40 million twice, or for the run of 15 minutes.

- **The 102% is no success.** That round's empty store ran at 123,000 a second on a noisy host, against 177,000 on a quiet one. And "full" is only 100 s deep.
- **We had published 0.17 s for SIGKILL,** from a much older commit. Both commits are now far from it, so the new engine is not the cause. The load may open thousands of TLS connections during the stall; we did not test that guess.
- **States of 2 kB** cost more than 293's 123 to 133 µs. That was 4 s on a running cluster, and this is `--form state-2k`, for 10 s. We did not run the two in turn.
- **The whole load writes 10 to 12 kB an event** over three replicas, and keeps about 1. In profiles of 4 s, turns took 22 to 31% of a node, and merges up to 19%.

## The peers

| Thousands a second | Uniform | Zipf | Hot |
| --- | --- | --- | --- |
| 3d76f26, HTTP | 51, 60, 61 | 39, 42, 43 | 31, 33, 38 |
| The release, HTTP | 75, 76, 80 | 46, 49, 52 | 40, 41, 45 |
| PostgreSQL's batching service, single sends | 66, 72, 73 | 46, 47, 50 | 33, 34, 33 |
| Plain PostgreSQL | 15.7, 16.0, 17.7 | 6.7, 7.2, 7.3 | 0.68, 0.78, 0.87 |
| Restate | 6.1, 5.5, 6.5 | 1.8, 1.7, 1.8 | 0.24, 0.24, 0.26 |
| The release, Go client | 181, 215, 235 | 175, 194, 213 | 67, 61, 70 |
| The batching service, 500 sends a request | 76, 144, 142 | 73, 116, 171 | 48, 56, 55 |

We expected the batching service to rival only the Go client. **With single sends it nearly ties with us, on half the CPU or less** (66 to 73 µs against 139 to 147, on uniform keys), though without TLS, routing or failover.
So the chart has that row too. Its batches vary twofold on a quiet host, as in 293, and we still do not know why; so the chart shows ranges.

## The features

3d76f26 has none of them. The [manual](../../docs/performance.md) has the rest of their rows.

| | Rounds | Goal |
| --- | --- | --- |
| The feed with one reader: cost, % | 1, 8, 6 | 10, met |
| Its worst lag, ms | 1,023; 995; 682 | 1,000, **missed** once |
| In six parts, with states: cost, % | 4, 12, 9 | 10, **missed** once |
| An index of ten million, a rare value: median, ms | 84, 66, 78 | 100, met |
| The first such query after the fill | 332, 365, 392 | **missed** |
| A count of six million: median | 257, 203, 216 | **missed** |
| The connector, of the Go client's rate, % | 94, 102, 97 | 80, met |
| `send-all` to a million, the slowest bulk command, s | 8.4, 7.3, 8.3 | 20, met |

The benchmarks of the feed's readers and of the connector count records, and do not check their contents. Their tests do that.

## Losing a zone

As in 293. Cells are the p99 of the median second and of the worst, in ms.

| Rate | Stolen, s | Before | Zone down | Back | Longest wait, ms | Goal |
| --- | --- | --- | --- | --- | --- | --- |
| 50,000 | 3 | 14 / 16 | 28 / 38 | 17 / 59 | 2,097 | Missed |
| 50,000 | 2 | 12 / 18 | 30 / 40 | 17 / 56 | 1,729 | Missed |
| 50,000 | 1 | 11 / 16 | 20 / 29 | 14 / 33 | 1,688 | **Met** |
| 100,000 | 28 | 42 / 110 | 133 / 477 | 255 / 729 | 2,490 | Missed |
| 100,000 | 1 | 22 / 25 | 45 / 70 | 106 / 1,294 | 2,040 | Missed |
| 100,000 | 1 | 20 / 27 | 47 / 84 | 128 / 918 | 2,163 | Missed |

We guessed that 50,000 would meet the goal, since 40,000 had left 7 ms to spare. It is just past the edge. At 100,000 nothing has changed since 293, and the return still costs a second.
