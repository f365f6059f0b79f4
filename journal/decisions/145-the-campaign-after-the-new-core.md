# The campaign after the new log, the partitions and the deltas

Someone who wrote none of the code ran all of this at `736e9e57`, on virtual machines, each once. **No run gave a wrong answer or lost a turn. Three failed on time.**
Two later commits change how a node keeps to its memory (`bfc2b647`, `5fcb4a2d`), and were in none of these runs. A [repeat after the last fixes](#the-repeat-after-the-last-fixes) found no violation.

## What had not been checked from outside

We compared the documents' promises with [the audit's list](../../test/audit/README.md). Three new paths were reached by no plan, so each got one (`a33a0267`):

- `deltas`: large states that change a little, read back through failovers. With a node built to flip one bit in some of the deltas that it applies, the plan found 610 wrong answers.
- `many-ids`: tens of thousands of ids on one actor, random or rising, and repeated at every age.
- `slow-host`: a starved node must shed hosting, and then its stand-ins fail.

`libraries` already makes enough requests for the Python and TypeScript clients to route and batch, though it does not assert that they do. What is still unchecked is in the audit's second table.

## Results

| Run | Result |
| --- | --- |
| Simulator, seeds 1 to 5,600 and those that have ever failed | No violation in 17 million messages. The slowest resumption took 8.8 s. |
| `keelhaul chaos` on 18 clusters, three to an eight-core machine | 751 faults, no violation. |
| The same on 15 more, without packet faults or full disks | 708 faults, **one violation of `neighbours`**, with seed 150448. |
| The audit, each plan with an eight-core machine to itself | 39 of 40 plans held, over 394 faults and 1,334,320 successful sends. The slowest resumption took 4.3 s. **`contract` failed**, with seed 443811. |
| Real loss of power, on five two-core machines | Each lost it once alone, and all five did together five times. Nothing was wrong. |
| `keelhaul drill split-narrow --rate 100`, three machines | Every limit met. The backlog was answered 3, 4 and 3 s after the heal. |
| `keelhaul drill split-starved --rate 100`, three machines | Every promise met, and the backlog answered after 6, 10 and 9 s. **One run missed a target.** |

The machines lacked `nft` at first. The audit and the drills stopped before they had started a node, and were started again once it was there. The 15 clusters had begun without it, and were left to finish.

The [power was cut](50-real-power-loss.md) for 2 to 18 s, under three loads at once. `keelhaul chaos record` checked 38,561 messages, 51,181 answers, 10,292 fees and 6,504 timers.
One benchmark checked 139,200 events with random ids and notes of 2 kB, and another 23,200 on states of 16 kB. No wait was excused, and the longest was 5.0 s. No disk was set aside.
The checker was not told of the faults, so it judged no resumption, minority or old disk.

## The failures

**A failing turn in the sandbox kept its actor for 26 s.** A client's send waited that long, and a rolling restart excused all but 15.3 s of it. The limit is 15.
The actor had been sent mail that puts 32,770 items, which is too much for a turn, so it fails until it is parked. In the node a try takes 0.1 s.
But another message had crashed that handler a minute before, so it ran in the sandbox. There each item costs a round trip, and those waits do not count towards the time-out.
A try then takes 5 s, the next follows at once, and parking needs five. A send that allows itself a second has nearly always expired when the actor gets to it.

We reproduced that on one idle node, with a crash and then such mail: five tries of 5 to 6 s, and most sends to that actor got 503 meanwhile. `d9f558c` does the same, so it is not new.
Our first guess, a wait for room in the workspace, was wrong. It was [mended afterwards](148-two-misses-of-time.md), by reading ahead.

**`contract` had one answer 1,106 ms past its `Keelhaul-Timeout-Ms`**, where 1,000 is allowed. It was one of 38,278, in the moment when 500 new connections each bring 400 KiB.
Connecting took 245 ms of that, and the record shows a run queue of 1,265 ms. The next latest was 860 ms. It looks like the miss of [112](112-the-campaign-after-hostile-work-and-overload.md), and **nothing in the node was changed for it**. Most of such a wait [turned out](148-two-misses-of-time.md#the-late-answer-in-contract) to be in the audit's own process.
`secure` and `retention`, which failed then, held.

**One `split-starved` had a p99 of 54.4 ms on the larger side during the cut**, against a target of 50. The other two had 12.5 and 27.
That cluster was short of processors before any fault, with a p99 of 227 ms under the load, and the one with 27 had 263. The one with 12.5 had 10. We did not find out why those two machines were slower.

## Aims that these runs print and do not judge

- Bystanders' p99 should at most double in a split. It went from 5.0 to 12.7, 5.4 to 5.3 and 5.5 to 7.4 ms in `split-narrow`, and from 10 to 331, 227 to 706 and 263 to 392 ms in `split-starved`. So three runs of six missed.
- A light caller's p99 beside a flood should be under 50 ms. It was 117 ms in `flood` and 70 in `flood-large`, where the recorder shares the nodes' machine.

## The repeat after the last fixes

Another reader, who also wrote none of the code, ran these at `3e3fb17e`, on eight-core virtual machines, each once. That commit has the two changes to memory, the sandbox's reading ahead, and a [change to the audit](148-two-misses-of-time.md#the-late-answer-in-contract). **All held.**

| Run | Result |
| --- | --- |
| The audit, each plan alone on its machine, and with the seed that it had above | 40 of 40 held, over 403 faults and 1,337,657 successful sends. The slowest resumption took 4.9 s. The latest answer was 538 ms past its time-out, in `seven-repairing`. |
| Among those, `contract` with seed 443811 | The latest of 37,352 answers was 24 ms past its time-out. 7,333 sends succeeded, where 9,744 had. |
| `keelhaul chaos --seed 150446 --faults 130 --clusters 3`, without `nft`, as when it failed | 139 faults, no violation. Seed 150448 played the same 14 scenarios in the same order. The longest unexcused wait beside a hostile message was 2.7 s, where it had been 15.3. |
| The same with `nft`, and nine more clusters from seeds 262723, 303417 and 849898 | 543 faults, no violation. The slowest resumption took 8.6 s, and the longest wait beside a hostile message 5.2. |
| Simulator, 5,160 seeds between 10,001 and 40,000, and the 18 that have ever failed | No violation in 15.9 million messages. The slowest resumption took 8.6 s. |

A seed fixes the order of faults and not their timing, so one run that holds is weak evidence that a rare wait is gone. For the sandbox, the reproduction in [148](148-two-misses-of-time.md) is the better evidence.

The losses of power and the two drills were not repeated, so the miss of `split-starved` stands. So does that of the light caller's aim: its p99 was 120 ms in `flood` and 110 in `flood-large`.
