# Sixteen large slow actors made others' timers late

`large_slow_actors`, and what is still open of it: `large_actor_waits_for_its_like`

**How it showed.** Sixteen actors with states of 7 MiB each had a timer whose handler took 1.5 s. The timer of an actor of 100 KiB fired 20 s late.

**Cause.** There were two.

1. Work that finds no room in the workspace waits in one line. The slow actors fit only one at a time, and the small one waited behind all
   of them, though there was room for it throughout.
2. A run also reserves what its handler has lately written for *any* actor. After one turn of 7 MiB, every actor of that handler asked for
   28 MiB, and so was as large as the slow ones.

**Fix.** No claim counts for more than three quarters of its budget, so the first in line never needs the last quarter. Claims that wait may now pass the
line within that quarter, the smallest first (`admission/passing.go`). They keep their places in the line too, and take whichever turn comes first.
The first in line lets them by, and is woken by each release and each arrival. No timer is involved, and the budgets are as large as before.

They are ranked by what they are sure to need, without the forecast. If the forecast is too large to pass with, one job at a time runs on trial in two thirds
of the quarter. If its output then has no room it is dropped, as after any wrong forecast, and the job waits for room for what it wrote.

**Tried first.** Passing alone made `TestBugLargeSlowActors` pass, but by luck. A trace of the waits showed that the small actor passed, then asked for 28 MiB,
and happened to join the line just before the slow ones joined it for the second time. That is how we found the second cause.

**Tests.** `TestBugLargeSlowActors`. `TestSmallActorsPassLargeSlowOnesOfTheSameHandler` has no such luck, and fails without either part. In `admission`,
`passing_test.go` checks the order, the budget, and that the largest claim is not passed for ever.

**Cost.** Not measured. A large claim may wait longer, since a quarter of the room may go to smaller ones. When a handler writes megabytes for many actors at once,
a job may run twice, and joins the line anew after its trial. The output of the one run on trial may exceed its claim until it is dropped, by the 12 MiB that a turn may write and its copies.

**Still open.** An actor waits in line behind slow ones that are no larger than it is, and behind any if its state is too large for the quarter: 3 MiB in a workspace of 64.
`TestBugLargeActorWaitsForItsLike` shows it. When only one of 17 equal actors fits, and nothing tells the quick one from the others before they have run, any order may put it last,
and Go cannot take memory back from a run. Only more memory helps there.
Small slow actors whose handler has just written megabytes also go only a few at a time, until the forecast has faded. That has no test.

## A second attempt at what is open

**Kept: a line for those that have been slow.** A host remembers up to 1,024 actors whose large runs took over 250 ms, until the same message is quick (`internal/host/plodders.go`).
Their mail and timers wait in a line of their own, whose first joins the common line. In `TestLargeActorPassesThoseThatHaveBeenSlow` the quick actor's timer was 22 s late, and in 20 runs of the first form 1 to 5.5 s late.
The cost is a lock for each large run, and that the slow ones yield.

**Attacked, and broken.** At first the two lines took turns. Beside three actors that stayed slow, each of 24 quick ones then waited for a slow run of its own, and the last timer was 37 s late.
With no second line it had been 4 s. Joining the common line one at a time brings that back to 2.5 to 4 s (`TestManyLargeActorsPassAFewThatStaySlow`), and the slow ones have all their turns.
No deadlock showed: every claim takes the lines in the same order, and holds no room meanwhile.
A second reader found none either, by reading. Only these actors use that line. Each of them now waits for the whole common line in its turn, so a steady stream of quick large actors slows them, but cannot stop them.

**It does nothing for `TestBugLargeActorWaitsForItsLike`,** which is still 22 s late: there the sixteen have never been slow before.

**Dropped: a smaller claim.** With two copies counted in place of four, the timer was 22 s late too, as the state and the forecast still take over half of the room.
Any such factor only changes how many slow actors it takes, and gives up the bound on memory.

**Why no order can do it.** If *n* actors look alike and *k* fit, then whichever is started last waits for *n*/*k* - 1 runs, and that may be the quick one. Last come, first served would pass
this test, and fail it with the timers the other way round. To stop a run and take its memory back takes a process for each, and the wait would still grow with *n*.

## Attacks on the fix

None broke it.

- `TestPassingLeaksNothingAndStrandsNobody`: claims of all sizes and classes pass, give up, grow and shrink at the same moments. No byte or waiter was left, and the race detector saw nothing.
- `TestARunThatOutgrowsItsTrialTakesOneTurn`: timers run on trial, write too much, and are dropped. A trace showed that all four were. Each took one turn and sent its mail once.
- A slow handler's run on trial might have been dropped every time, for a forecast above its room. It is not: the encoder compares with the forecast that the run began with.
- The tests were repeated on a busy machine, with 1 to 8 processors, and none failed. `TestBugLargeSlowActors` ran 55 times; in the 20 that were measured the timer was under 1 ms late, of 15 s allowed.
  `TestSmallActorsPassLargeSlowOnesOfTheSameHandler` ran over 270 times; in the 233 that were measured it was at most 4 ms late, of 2 s. It also passed 22 runs under the race detector, where the other is left out for its bulk.

## A third attempt: a burst is one claimant

The argument above treats the seventeen as alike, but sixteen came due together, and one came 2 s later. Actors of a type that find no room within 250 ms of each other now share their record: after one slow run, the rest wait as plodders do.
The open test passes unchanged, as `TestLargeActorPassesAnEarlierBurstOfSlowOnes`.

That narrows the bug, and does not end it. A quick actor within the burst, or behind slow ones that came one by one, waits as before, and `TestBugLargeActorWaitsForItsLike` now plays the first of those. It failed in 4 runs of 6, by 16 to 19 s.
For enough slow actors no order can help. We do not call it a limit, since in that test a smaller claim for each run could.
