# A trial of actors in TypeScript

## The problem

[Actors in TypeScript](538-actors-in-typescript.md) had been tried only by their author. Two decoders read each body, so a value could be lost in silence.
A tester who wrote none of them installed the npm files outside the checkout, followed the manual, and wrote a program. All ran on Linux, with Node.js 20.20 and zod 4.7.4.

## Under faults

Three nodes of a Go program ran a TypeScript worker, and shared two cores with 24 senders, on a machine whose load was 45 to 120. The 300 keys were Zipfian.
Each event had awkward values: 64-bit integers, -0, subnormals, NUL, times with offsets, and keys such as `__proto__`. It put an item, and mailed Go, which mailed the value back.
A tenth each set a timer, called a flaky service and asked Go. Some changed everything and then refused or threw. A tenth were sent again after their answer.
The senders' record was compared with every reply, state, item and ledger, with two indexes, and with the keys that the service saw.

| Build | Time | Applied | Faults | Rolling deploys | Lost, doubled or misread |
| --- | --- | --- | --- | --- | --- |
| As first offered | 30 min | 165,799 | 204 | A new field, its rollback, the field again, a migration, its rollback, and forward by a stop of all nodes | 0 |
| With the fixes below, the last from its first seconds on | 14 min | 68,026 | 87 | A new field, its rollback, the field again, a migration, and a restart | 0 |

The faults were nodes and workers killed and paused, and handlers that exited, hung, leaked, overflowed their stack or left a rejected promise. No answer had a stack, and no worker outlived its node.

- After the rollback past the migration, migrated actors answered 503 and said why, until the later release was back. That and the stop took two of the thirty minutes.
- Five sound messages got `handler_failed`, and were applied when sent again. Each came as I paused or killed a worker. Four were of one actor, which the first pause will have set apart.

## What was found

These came from about 115 bodies, 75 handlers, 49 schemas and 10 chains of releases, on real nodes. Each fix was tried again.

| Finding | Now |
| --- | --- |
| A record's key `__proto__` escaped its value's checks and the record's refinements: -5 was stored as a positive integer | Rejected |
| Work after an `await`, as in `forEach(async ...)`, was dropped, and the turn was acknowledged | The turn fails. `process.nextTick` is still dropped, as the manual says |
| A worker whose output once filled a pipe never logged again: 1,826 of 3,000 lines, and then 0 of 20 | All arrive |
| In a CommonJS bundle, every error of a handler ended its worker | Fixed |
| `z.url()` judged a trimmed text and kept the other, and its `normalize` did nothing | Both are refused |
| An object whose prototype is a record was saved as empty | The turn fails |
| An async check started, and then failed every turn | `.refine()` is refused at the start. **`.superRefine()` and `.check()` still start** |
| A rollback drops a new field that holds -0, as if it were zero | Left |

One type ran in Python on one node and in TypeScript on two. Its values crossed by timers and mail, both ways, and 40 of 40 were exact in each of three runs.

## What a failure costs other actors

**The aim of 0.5 s holds for one failure with cores to spare. It is missed in a burst, and on busy cores.** These are the slowest sends, in seconds.

| Failure | One, on two idle cores: worst of 3 | 5 at once | 20 at once | One, in the trial under faults: worst, and how many were over 0.5 |
| --- | --- | --- | --- | --- |
| Exit | 0.05 | 0.82 | 3.0 | 1.1, and 7 of 34 |
| Hang | 0.16 | 0.30 | 5.0, with four 503s | 3.1, and 6 of 20 |
| Memory without end | 0.16 | | | 1.8, and 10 of 25 |
| Leak | 0.17 | | | 1.4, and 6 of 27 |

The last column does not tell the worker's cost from the machine's. A stack overflow, which ends no worker, never passed 0.18 s there.

## Wrong guesses, and what was not tried

- I expected the node to lose lines of its own log on the pipe that Node.js had made non-blocking, and `console.log` to leak in 75,000 turns. I saw neither.
- My checker paged with the wrong parameter and looped. I mended it in the running process, so the record was kept.
- Not tried: macOS, another Node.js or zod, a secure cluster, partitions, power loss, and feeds. Python and Go were never in one cluster.
