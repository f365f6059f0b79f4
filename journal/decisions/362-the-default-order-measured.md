# The default order, measured

**Problem.** [Chains](352-chains-in-the-default-order.md) had been measured only on four cores of a busy machine. The manual's figures were of `InOrderNew`, or of the default order
before chains. Many fixes had landed too, at an unknown cost.

**Method.** `5002eb52` and `ed697c16` ran in turn, each run on a fresh cluster with default settings. Each table had its own virtual machine of 32 cores (AMD EPYC), which ran nothing else.
No run was left out, and no answer was wrong. The runs are also in [default-order.jsonl](../../bench/results/default-order.jsonl).

## Three nodes on 12 cores

`SECS=5 SERVER_CPUS=0-11 LOAD_CPUS=16-23 bench/peers/run.sh keelhaul fill client:{uniform,zipf,hot}`: TLS, random ids, payments only, and so no redeliveries.
Both commits sent in the default order. For that, `5002eb52+` lacks the two settings of `Ordering` for new events and repeats in `internal/ops/bench` (`event.go`, `run.go`).
A cell is thousands of events a second / µs of the nodes' CPU for each / p99 in ms.

| Round | Commit | Uniform | Zipf | One actor |
| --- | --- | --- | --- | --- |
| 1 | `5002eb52+` | 185.3 / 58 / 202 | 16.4 / 373 / 5,538 | 1.5 / 1630 / 5,865 |
| 1 | `ed697c16` | 218.9 / 51 / 93 | 193.5 / 57 / 105 | 41.2 / 80 / 303 |
| 2 | `5002eb52+` | 235.8 / 47 / 71 | 14.5 / 430 / 6,193 | 1.7 / 862 / 4,817 |
| 2 | `ed697c16` | 222.7 / 50 / 95 | 205.6 / 54 / 96 | 43.2 / 77 / 268 |
| 3 | `5002eb52+` | 217.9 / 52 / 94 | 14.5 / 428 / 6,128 | 1.4 / 1026 / 5,702 |
| 3 | `ed697c16` | 220.8 / 51 / 72 | 201.3 / 55 / 95 | 40.8 / 78 / 270 |
| 4 | `5002eb52+` | 225.7 / 50 / 72 | 15.9 / 382 / 5,636 | 1.5 / 973 / 5,341 |
| 4 | `ed697c16` | 211.1 / 53 / 118 | 208.6 / 53 / 98 | 40.4 / 82 / 276 |
| 5 | `5002eb52+` | 227.0 / 49 / 69 | 15.8 / 386 / 5,734 | 1.7 / 870 / 4,882 |
| 5 | `ed697c16` | 218.6 / 51 / 83 | 186.9 / 60 / 111 | 40.8 / 80 / 326 |

- By medians, Zipf keys are 12.7 times as fast, and one actor 26 times. On uniform keys the new runs lie inside the old range, with a median 3% lower.
- **All three aims are missed:** 211-223 against 300, 187-209 against 250, and 40-43 against 100.
- The rivals were not run again. Against the batching service's earlier 81-131, 76-91 and 37-51, only Zipf keys have twice its rate in every pairing. One actor is level with it.
- `InOrderNew` was not run again here either. It had 53-65 on one actor at `5002eb52`, so the default's loss there may be more than the 3% to 25% seen on four cores.
- On uniform and Zipf keys the nodes used about 11 of their 12 cores, so 300,000 needs 40 µs an event or less. One actor used just over three: it is not short of cores.

## `make bench`

Each commit ran it as it has it, without TLS: `5002eb52` with `InOrderNew` and redeliveries in no order, and `ed697c16` with all in the default order.
So this shows the fixes and the change of order together, and cannot tell them apart.

| Round | Commit | Saturated, as above | At 20,000 a second: p50 / p99, ms |
| --- | --- | --- | --- |
| 1 | `5002eb52` | 191.2 / 106 / 165 | 3.68 / 8.32 |
| 1 | `ed697c16` | 212.5 / 102 / 102 | 3.92 / 9.47 |
| 2 | `5002eb52` | 212.1 / 102 / 101 | 3.92 / 8.77 |
| 2 | `ed697c16` | 198.7 / 109 / 107 | 3.95 / 9.34 |
| 3 | `5002eb52` | 206.0 / 105 / 98 | 3.76 / 8.06 |
| 3 | `ed697c16` | 197.9 / 110 / 103 | 4.13 / 10.11 |
| 4 | `5002eb52` | 205.9 / 105 / 121 | 4.00 / 9.41 |
| 4 | `ed697c16` | 185.3 / 114 / 128 | 4.42 / 10.81 |

The median rate is 4% lower, which is inside the old range, and the median CPU an event 4% higher. At 20,000 a second the new commit's p99 was higher in every round, by 0.6 to 2.1 ms.
The machine's cores waited 15 s in all for their host in the last run, and 3 to 6 s in the others.

## Losing a zone at 40,000 a second

Nine nodes of three cores in three zones, with TLS and `--memory 8GiB`, took `keelhaul bench --rate 40000 --warmup 5s --duration 50s --keys 2000000 --max-key-rate 200 --random-ids`,
in each commit's own order. One zone was frozen from 10 s to 32 s. "Down" counts from 2 s after the loss. A pair is the p99 of the median second and of the worst, in ms.

| Round | Commit | All up | Zone down | Zone back | Longest wait, ms | CPU an event, µs |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | `5002eb52` | 31 / 41 | 57 / 1,450 | 26 / 98 | 1,655 | 337 |
| 1 | `ed697c16` | 13 / 18 | 27 / 92 | 14 / 56 | 1,745 | 313 |
| 2 | `5002eb52` | 14 / 17 | 30 / 1,630 | 14 / 53 | 1,786 | 316 |
| 2 | `ed697c16` | 13 / 16 | 25 / 1,516 | 16 / 75 | 1,696 | 312 |
| 3 | `5002eb52` | 14 / 17 | 28 / 1,630 | 12 / 73 | 1,761 | 311 |
| 3 | `ed697c16` | 13 / 17 | 29 / 1,573 | 15 / 64 | 1,737 | 312 |

**Every run missed** the aims, which are 25 ms, 100 ms and a longest wait of 500 ms. No event went unsent. We cannot tell the two commits apart.
The cores waited 36 s for their host in the first run, 26 s in the fourth, and 3 to 4 s in the others.

## Again, with overlapping chains

Three runs each, in turn, on 32 quiet cores. `5002eb52` has `InOrderNew`, and its first run waited 15 s for its host's processors. No answer was wrong.

| Thousands a second | `5002eb52` | `a9b5ca5e` |
| --- | --- | --- |
| `make bench`, saturated | 188, 218, 217 | 187, 221, 210 |
| 12 cores, Go client: uniform keys | 192, 233, 243 | 240, 237, 206 |
| Zipf keys | 182, 193, 210 | 216, 229, 213 |
| One actor | 60, 71, 66 | 72, 78, 73 |
| Plain HTTP: uniform keys | 63, 73, 79 | 67, 75, 69 |
| Zipf keys | 39, 51, 48 | 50, 54, 49 |
