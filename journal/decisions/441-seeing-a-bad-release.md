# 441. Seeing a bad release

## The problem

In a trial a release refused 64,079 valid events and one account refused its charges, and `doctor` said that nothing was wrong.
No metric or page named a handler that took 150 ms.

## The counts

Each handler has three counters of outcomes, one of refused mail and a histogram of five buckets: 11 series, labelled by the program's own names.
A histogram for each outcome, as the trial asked, would be 21. A turn pays three atomic additions, and no clock is read for it: the run was timed already.

A turn counts just before it is appended, and not at its commit. That needs no field in the pending write, and counts again a turn that a failover has lost.

## What "since the deploy" is compared with

A deploy restarts every node, and with it every counter. So `doctor` had nothing to compare with. These were argued, and the last was built:

| Where the past comes from | Why not |
| --- | --- |
| The history, by build | A scan of every turn for each look. |
| The nodes that are still old | They are gone in a minute. |
| The table | A write through the directory for advice. |
| **A small file on each node** | A node with a new disk has no past, and a kill loses 10 s of counts. |

The finding needs ten refusals, and over twice the former share plus a point. The past gets three refusals more than it had, so a short one proves little.
A handler that is new has no past, and gets no finding. The shares are since the deploy, so refusals that begin hours later are diluted; the alert has a window of five minutes.

Refused mail is a warning for an hour, through restarts. A program that refuses mail as a matter of course will therefore fail `doctor`. Refused timers and questions are left out: the first have no sender, and the second tell theirs.

## The console

Lists of links hold still under the pointer or the focus. Searches are in the address, sorted, and forgive a pasted type or space. Buttons keep the focus.
Still missing is a link from a fee to the account that it charged, since a turn does not record what it sent.

## What all of 440 to 444 cost the main job

Three nodes and `keelhaul bench --rate 20000` on four shared cores, 7 s each, in turn, with every answer checked. The limit was 2%.

| µs of CPU an event | 1 | 2 | 3 |
| --- | --- | --- | --- |
| Without | 138.9 | 146.1 | 139.4 |
| With, and with the profiler on by mistake | 141.3 | 145.6 | 148.0 |

Those runs are too noisy to show 2%: the medians differ by 4%, and the first row by 5%. In the last run's profile, none of 1,653 samples lay in the new
functions. That leaves out what a turn's six more bytes cost to copy, in a row of 215. [455](455-trying-the-repair-of-a-bad-release.md) has runs on 32 cores.
