# A slow answer hid a clock that was ahead, and timers fired early

`slow_answer_hides_clock_error`. It was left by an attack on [`two_clocks_delay_timers`](bug-two-clocks-delay-timers.md).

**How it showed.** Of two machines one was 3 s ahead, and answers took longer than that. Its timers fired 3 s early until a prompt answer came.

**Cause.** A peer read its clock at some time between the question and the answer. If our own time lay within those bounds, the peer counted as agreeing with it.

**Fix.** On whether a timer is due, a peer now votes for the earliest time that its last answer allows (`floorVote`, in `internal/membership/clocks.go`).
Turns get their time as before, a timer's too: one that lagged would shorten the delays that the turn sets.

**Its kin,** each with a test beside `TestBugSlowAnswerHidesClockError`:

- With three or more clocks it was the same, if most answers were slow. `TestSlowAnswersOfManyHideNoClockError`
- A peer that was ahead told a median that agreed with itself, and so outvoted a right clock that had heard nobody else. It now tells the safe one. `TestMedianOfSlowAnswersOutvotesNoRightClock`
- What prompt answers had shown was carried on by our own clock, which may run fast, for as long as slow ones did not contradict it. So only the last answer counts. `TestSlowAnswersHideNoClockThatRunsFast`
- Nodes on one machine could give each other a lease before they had heard any other's time, and then fired timers by their own clock, even a day early. If the roster has another machine,
  timers now wait for its answer, for up to 4.5 s after the node's first lease, and the node asks for it at each beat. `TestTimersWaitToHearAnotherMachine`

**Cost.** Between sound clocks, a timer is late by the time that an answer takes on its way back: 1 ms over links of 1 ms, 40 ms over links of 40 (`TestWhatSlowAnswersCostSoundClocks`), and at most the 4 s after which
an answer is ignored. On one machine it is nothing. A node that starts while all other machines are down holds its timers for 4.5 s. A turn sorts up to seven numbers once more; that is not measured. No format changes.

**What is left.** A node that hears no other machine in those 4.5 s has one clock, and goes by it. And a turn's time [can still be off](../cluster/bug-slow-answers-move-now.md) by as much as answers are slow, which moves a delay that is counted from it.
The timer does not fire before the time that it was set for.

**Attacked.** Clusters of one to five nodes with sound clocks, some sharing a machine, met random kills, restarts and links of up to 4.2 s. No timer was early, and none was more than 4 s late,
apart from the wait after a start, in the 53 runs that there was time for. That test was not kept. Wrong clocks, lost packets and paused peers were not attacked.
