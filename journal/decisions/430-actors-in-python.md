# Actors in Python

## The problem

Restate, Temporal and Dapr let a Python team own its entities, and Keelhaul did not. Every promise had to hold as in Go, with no change to the disk, and at no cost to a Go program.

## The choice

A stock node runs workers that keep nothing between turns. It makes a Go type of each JSON Schema, so the codec, the gate, receipts and reads apply as they are.
A worker's effects pass through the code that serves Go's handlers. [431](431-two-decoders.md) is about values, and [432](432-a-worker-that-fails.md) about failures.

- **A worker's answer becomes an output only in its turn.** The node keeps the answer, and then applies its effects to the turn's own rows. So a step that only puts items can be run ahead, and one that was never owed a turn has touched nothing.
- **A query brings the step's changes so far.** The node lays them over the rows, so no library needs to merge a scan.
- **A handler that has read a collection is not run ahead again,** for the node's life. It would give up each time.
- **The library is `keelhaul.actors`.** The top of the package has the client's `Actor`, `Turn` and `NotYet`, and the client needs no pydantic.
- **The node's wheel is installed by its file.** As a dependency, pip would look its name up in an index where we have published nothing.
- **Its manual is beside the package,** as the client's is.
- Handlers in workers bypass the quarantine and its watchdog. The pool keeps their time limit.

A Go program pays one test for nil in a turn, and a pointer in a job and in an input. That was not measured.

## Measured

`SECS=3 bench/peers/run.sh`, with `PYTHON` set for Python. The nodes, their workers and the load all shared **four cores of a busy machine**, so read the ratios. Three rounds, in turn; no answer was wrong.

| Thousands a second | Python | Go | Restate 1.8.1, Python |
| --- | --- | --- | --- |
| Go client, uniform keys | 24.9, 33.4, 32.5 | 71.6, 75.5, 69.6 | |
| Go client, one hot actor | 26.0, 26.6, 6.1 | 49.8, 41.4, 46.5 | |
| Plain HTTP, 256 clients | 11.4, 8.0, 11.0 | | 1.39, 1.42, 1.23 |

**Both aims are missed here:** 35 to 47% of Go's rate against half, and 5.6 to 9 times Restate's against ten. They were set for 12 cores with the load elsewhere, which is not measured. Restate's settings are for 12 cores, and only Keelhaul had TLS.
The 6.1 is from before the last change in 432.

**Running ahead, by itself,** in one run without it: a hot actor falls to 5.5 thousand. But uniform keys had 37.3, which is no less than with it.
Lanes that wait are handed on, and their steps then meet in frames anyway. So to gather other actors' steps has shown no gain, and should be measured on quiet cores before it is kept.

In a node's profile, `handleInWorker` has 24% of the processor. About half of that is decoding and writing JSON, and storing the state.

## What is left

- Go's handlers in workers after a crash, and the deletion of the sandbox. `app.Remote` and the pool are meant to serve as they are.
- TypeScript. Its shared cases are not written: `clients/python/actor_tests` has them in Python only.
- Timers and sequels are not run ahead, so each costs a trip.
- Workers have log lines and `/readyz`, and no metrics.
- Conversions of messages, webhooks' options and shorter retention have no form in Python.
- The simulator's worker has messages, replies, mail, timers and indexes. Collections, calls and migrations in workers are tested on a world and on real nodes, and chaos has the calls.
- Nothing has run on macOS, and only the library's tests on another Python than 3.11.
