# No worker is a fork

## The problem

Python's workers were [forks of a template](432-a-worker-that-fails.md), which made a start take milliseconds. Programs could tell: their workers shared positions in open files, and lacked the native threads of libraries.

## The choice

Every worker loads the program by itself. To fork only a program with one native thread and no open file would still copy each generator of random numbers that it has seeded, and share its mapped memory. No list of such things is complete.

Forks also hid the cost of a burst of fatal messages, since each of those costs two starts. So the pool now has two more rules, for both languages:

- From a handler's second failure in ten seconds, its steps get frames of their own, which never take the last idle worker.
- A step that has just ended a worker waits, for up to half the turn's limit, until the spares are whole before it is repeated alone. Otherwise the first two fatal messages would take all three workers.

With those, 40 exits or hangs delay no other handler by 0.5 s: `TestABurstOfTroubleHoldsUpNoOtherHandler`.

## The cost

Three nodes with one worker and two spares each, a program of twenty lines, and 16 sound senders shared four cores of a busy machine. Three runs each; the longest wait of a sound send, in ms.

| | Forks | Starts |
| --- | --- | --- |
| One exit | 10-26 | 19-38 |
| 25 exits at once: a send to another handler | 168-223 | 35-77 |
| 25 exits at once: a send to the same handler | 178-239 | **3,359-3,868** |
| Memory of one node's workers, in MiB | 43 | 63 |

At first the suspects were repeated before the handler's other steps, and the third row was 5,613-7,060. Now they come last while workers are short.

## What stands in the way

A sound message for the same handler cannot be told from a fatal one without running it. In a burst it waits for the starts before it. More spares would only move that limit.
