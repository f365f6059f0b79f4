# 562. A crowd of watches waits for its own process

## The problem

`crowd_of_watches_fails_on_a_sound_cluster`. [Looking back](343-a-watch-that-asks-late.md) had ended the late starts, but a TypeScript process that was short of CPU still failed hundreds of 2,000 watches with `Unavailable`.

We expected a storm of retries, and counted requests: only 2,200 to 2,600 questions for 2,000 watches. The crowd simply takes 10 s of CPU, with a flat profile that is mostly `fetch` and the collector.
So on a fifth of a busy core the time-out of 30 s ran out in the client's own queue, while every node was answering.

## The decision

1. **The time-out of a watch's start begins anew while the crowd moves,** that is whenever a question that had to queue is answered. The manual's promise was always "if no node can be reached within the time-out". The queue's own limit of 15 s is kept only for questions that cannot look back.
2. **A stream counts silence in eight timers in a row,** so a long turn of the event loop uses up one. This had been [tried and dropped](../bugs/clients/bug-crowd-of-watches-fails-on-a-sound-cluster.md#what-is-left-on-a-starved-machine), since it made starts late. It now applies only once the position is known. The question about the start keeps its fixed limit, which bounds how late it can be.

## Measured

Three real nodes, 2,000 watches, and a turn for each after 10 s. The client ran for 10 ms and was then stopped for 40 or 60, on four cores that it shared with the nodes and other work. Each changed client ran beside an unchanged one. The figures are watches that failed.

| | Stopped for 40 ms | Stopped for 60 ms |
| --- | --- | --- |
| Before | 816, 590, 270, 101 | 921, 1,208, 558 |
| The first change alone | 21, 0 | 0, 0 |
| **Both** | 0, 0 | 0 |

The 21 failed as they opened their streams. The second change was not run alone on real nodes.

In the first two pairs of runs at 60 ms the script's own sends ran out of time, with either client: 1,904 and 1,881 before, and 858 and 1,764 after. A send's time-out is the caller's limit and stays as it is. Watches whose actor so had no turn were still waiting at the end, and show nothing.
In two earlier, unpaired runs of the first change, at 50 and 110 ms, no watch failed, but 1,779 and 1,241 sends did. The unchanged client at 50 ms had lost 202 watches and no send. Watches that go on trying do take CPU from sends.

**Tests.** The script passed unless its machine happened to be starved. Two tests in `client.test.ts` replace it, and each fails without its change: "a crowd of watches outlasts its time-out while nodes answer, and no longer", and "a watch does not take its own process's lateness for a node's silence".

## What is left

A tester who wrote none of this ran 1,500 watches on a client that was stopped for three quarters of the time. None failed on a sound cluster or with a dead node, and with all nodes paused all ended after 32 s. With a paused host 350 ended with `expired`.

But a turn that was sent 1 s after the call was skipped in silence by 60, 244 and 575 watches (sound, paused, dead), and before this change by 107, 73 and 435. `ago_ms` cannot cover the question's own way to the node, which on such a client takes seconds.
The manual promises only the place that the first node to answer sees, so this is listed as a limit. To end it, the host would give the age of that turn, and a client whose round trip was longer would refuse or start earlier. A far client of a busy actor would then always do so. That was not built.
