# Gathering plain requests

**Problem.** By plain HTTP, three nodes on 12 cores take about 75,000 events a second on uniform keys and 49,000 on Zipf keys. The aims are 150,000 and 100,000.
**Both are missed.** What is described here gains a fifth. It was first kept only in the history, as 3e81f1bb, and landed after a review and the simulator.

## Zipf keys are not slower

The benchmark gives the Zipf row 256 callers, and the uniform row 1,024. Each caller waits for its answer, which takes about 5 ms with a busy node's rounds. That alone makes 50,000 a second.
With 1,024 callers, Zipf keys were the faster in all six runs below. To reach 100,000 with 256, an answer would have to take 2.5 ms.

## What was built

1. **Less for each request.** A body that has come with its head takes no place among the slow ones, and its token is not hashed a third time. A plain path skips the URL parser, and a busy connection's deadline moves only now and then.
2. **Gathering.** Above 8,000 single sends a second, a router holds them for half a millisecond. One goroutine then forwards those for other nodes, and gives the rest to the host as batches.
   Sends had been joined only behind a task that waited for admission, which is rare short of overload. So each had woken a lane by itself.

## Measured

Three nodes with TLS shared 12 cores of a machine of 32, under `bench/peers`. The commits ran in turn, for 4 s a cell. No counter was wrong. The machine was slower than that of the published figures, and its host took time in the first round.

| Thousands a second (µs an event) | Uniform, 1,024 callers | Zipf, 1,024 | Zipf, 256 |
| --- | --- | --- | --- |
| Before | 55 (195); 64 (166); 67 (160) | 62; 68; 74 | 41; 41; 52 |
| 1 and 2 | 67 (153); 77 (139); 79 (132) | 69; 83; 80 | 40; 51; 47 |
| 1, with nothing joined; first round | 65 (166) | | 44 |
| Held for 0.25 ms; second round | 80 (133) | | 53 |
| Held for 1 ms; third round | 78 (133) | | 47 |
| Before, with four threads a node; second round | 68 (152) | | 45 |

We cannot tell what 1 gains alone. Its one run here was in the disturbed round, and on three busy cores it gained nothing. With 256 callers there is no gain that the noise does not cover.

## What is left

| Share of the nodes' CPU, after both | % |
| --- | --- |
| The answer: its write, TLS and head | 14 |
| The request: its read, TLS and head | 8 |
| The gateway | 13 |
| Passing on, with the peers' readers and writers, which carry Raft too | 13 |
| Go's scheduler | 7 |
| Turns, applying and flushing | 28 |

If the gateway, passing on and the scheduler cost nothing, an event would still take about 90 µs, and the aim needs 80. So no design of the front reaches it alone.

- We expected most of the loss in 36 threads that share 12 cores. It is not: `futex` had 1 to 2%, and four threads a node gained 5%.
- We did not build a loop that polls all connections. It would save two switches of goroutine and one empty read, about a tenth by this profile, and need a second path through the gateway that the simulator could not run.
- Nor did we give forwarded sends one frame. The transport already shares their writes, and we reckoned 4%.
- A first set of runs was lost, since our script gave two nodes neighbouring ports.

## The Go client

At 91,000 events a second the client itself took about 4 µs an event, of its load's 7, in one profile. It is spread over many small steps, so nothing was changed. At 6,000 a second most of its time goes on requests, and not on events.
