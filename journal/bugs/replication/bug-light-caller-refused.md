# Beside a flood of large turns, a light caller got 429

**The refusals are fixed, and the bug is still open:** on starved nodes, some of the light sends time out instead. Neither gives a wrong answer. It breaks P84.

## How it showed

In the audit's plan `flood-large`, one token floods nodes of 256 MiB with states and replies of 1 MiB, and another sends 50 fees a second.
At most one in a hundred of those may go unserved. [light_caller_refused.sh](../../../test/bugs/real/light_caller_refused.sh) plays that plan.
In [the check](../../decisions/155-the-promises-checked-after-the-fixes.md), 16 to 35 of about 750 did, and 10 at 4401034.
About four in five of the refusals were `admission.ErrWindow`, and the others `admission.ErrDisks`.

## Cause

The host shares its processors and its memory by caller, but held a shard's commit delay against everyone. It refused any send once that was over 500 ms, which is `ErrDisks`.
It also added the delay to the wait that each answer reports. A gateway sizes its window by that wait and by what was under way, so the light caller's window,
with one or two under way, fell to one. While that send waited for its commit, the next got `ErrWindow`. None of this shortened the delay, which was all the other token's.

## Fix

The host counts the bytes of each caller's unsaved turns. The delay is held only against a caller that has over 64 KiB of them (`Host.CommitDelay`). The windows are unchanged.

`TestBugLightCallerRefused` has three nodes 100 ms apart, and wants the heavy caller refused and the light one served. Without the fix, 91 of the 120 light sends were refused.

## The first case, again

These are all the runs of `flood-large` with the fix, with seed 1 and three cores each. Other work shared the machine, and far more of it in the later runs.
The answers are to the light sends of the flood's first 17 s, which are 620 to 710.

| Run | 429 | 503 after the time-out of 1 s | Verdict | Without the fix, at the same time |
| --- | --- | --- | --- | --- |
| 1 | 0 | 3 | held | 30 and 4: failed |
| 2 | 0 | 37 | failed | |
| 3 | 0 | 27 | failed | |
| 4 | 0 | 82 | failed, and one heavy batch was answered 1.1 s late | 71 and 66: failed, and one late answer |

So the mark stays. The time-outs come mostly with the flood's batches, every 3 s. We suppose that a light turn waits behind the large ones in its shard's log, which is in order,
but did not trace it. To mend that, a shard would have to take fewer large turns at a time.

## Tried for the time-outs, and failed

We had the host refuse a heavy caller at a commit delay of 100 ms, and not 500, so that fewer large turns lie before a light one. These are all the runs, with seed 1, on a busy machine.

| Cores for the whole plan | Unchanged | Refusing at 100 ms |
| --- | --- | --- |
| Three | held | held twice |
| One | failed twice: 116 of 537 light sends unserved, and 165 of 534 | failed twice: 76 of 530, and 122 of 508 |

On one core 14 to 24% still went unserved, against 22 to 31%, where 1% may. Both builds also answered hundreds of requests late there, so the nodes lacked processors, which this does not give them.
The change would also refuse large turns on any cluster whose commits take over 100 ms under load. It was not kept.

## Attacked, and broken twice

- **Mail.** A caller sent 25 small messages a second for 12 s, each of whose mail wrote 600 KiB. It had next to nothing unsaved, so all 300 were taken, and the mail came over two minutes late.
  With the delay held against everyone, about 33 were taken and the mail was 5 s late.
- **Many tokens.** 32 of them with 50 KB each put a shard behind, and none answered for it.

So the host also adds up what no caller answers for: the unsaved turns of mail and timers, and each caller's first 64 KiB. While that is over 512 KiB, the delay is held against everyone again.
The tests are `TestCallerWhoseMailOverloadsTheDisksIsHeldBack`, where the mail was 23 s late and is 1.6 s late, and `TestManyLightCallersAnswerForTheDisksTogether`.
A light caller is thus refused once more beside a flood that comes as mail or timers, or from more than eight callers. The runs above were not repeated.
The bound on memory was only read, not measured: a turn keeps its claim on the workspace until it is saved, whoever sent it.

## Attacked again, and broken once more

A turn that leaves its state as it was, such as a refusal, adds little to the log. But replicas write that state again, so the shard's backlog counts it, and the caller's account did not.
Eight refusals by actors of 600 KiB put a shard behind, and nobody answered for it. Both now count `Draft.Weight`; `TestCallerAnswersForTheLargeStatesThatItsTurnsKeep` fails without that.
So a caller with one unsaved turn of a state of over 64 KiB is no longer light, whether the turn changes it or not.

By reading: the sums cannot drift, since each addition is undone by the same amount. Asides, such as dropped mail, were in the backlog and in no account; [now they are in one](../mail/bug-asides-in-no-account.md).

## Cost

Each of eight callers may add 64 KiB on each host to a shard that is behind, and whatever it has been admitted to run, before it is held back. The memory budgets bound that as before.
A light caller's sends now wait for the commit where they were refused, so they may meet their time-outs instead. Its `Keelhaul-Queue-Ms` leaves that wait out.

A long wait for the *processors* still shrinks any caller's window. The queue serves a light caller first, so that takes rounds of over 100 ms.
