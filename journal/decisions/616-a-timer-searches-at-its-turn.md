# A timer searches at its own turn

## The problem

A late timer lets up to 16 earlier ones go first. To spare those a search each, their line inferred two things: that none had been overtaken unless an earlier time was set since, and that one which had come to its turn and was still set had failed.
A tie broke the first. A wait for memory broke both, since it drops what the actor knows of its timers. That was three bugs.

## The choice

A timer takes its turn only if a search at that moment finds none earlier. A failure is recorded: by the shard, which counts 4,096 on their way to being parked, and beyond that by the line. A line that has as many of its own ends, and its timer comes back with the scan.
Once one of the 16 has found an earlier timer, the rest step back with no search. To step back is always safe.

| Option, not built | Why not |
| --- | --- |
| `<=` in the test for being overtaken | It mends only the tie |
| A new order begins as "nothing was set" | It forgets a step that was set just before the wait |

## The cost

Only an actor with over 64 timers searches on the disk. These are seconds of processor time for five runs of a host's test, old and new in turn.

| One actor | Before | After |
| --- | --- | --- |
| 400 sends, whose timers a later one lets go first | 0.80, 0.73, 0.72 | 1.17, 1.15, 1.00 |
| 50 chains and 300 other timers, after an outage | 1.95, 2.06, 2.08 | 2.37, 2.35, 2.24 |

The first is about 0.2 ms more for each such timer.

## The simulator

The seeds from 13,000,000 have chains, ties, failures and a workspace of a few turns. We put each bug back by itself.

| Load | Found |
| --- | --- |
| Crowds of up to 16, with states and messages of one size | Only the tie. A large state waits before the timer is screened, and the swap needs a wait after that |
| States and messages that are large apart, and gaps shorter than a commit | The swap too, in 5 seeds of 8 |
| That, and a first crowd of 200 | The spin too, in 1 seed of 4. In a small crowd some step soon finds nobody waiting |

Crowds of 64 with messages of 8 kB reached a run's limit of 3 GiB with no bug, since a run collects no garbage. So the workspace is tiny instead.
