# A slow answer hides a clock that is ahead, and timers fire early

`slow_answer_hides_clock_error`. **Open.** It is what is left of an attack on [`two_clocks_delay_timers`](bug-two-clocks-delay-timers.md).

**How it shows.** `TestBugSlowAnswerHidesClockError`: of two machines one is 3 s ahead, and answers take longer than that. Its timers may fire 3 s early until a prompt answer comes.

**Cause.** A peer read its clock at some time between the question and the answer. If our own time lies within those bounds, the peer counts as agreeing with it.

**Considered, and not tried.** Waiting for the earliest time that the bounds allow. Timers would then be late by a round trip over every slow link, though both clocks are right.

**The way out.** Keep the clocks right.
