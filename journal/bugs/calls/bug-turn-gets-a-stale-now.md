# In a burst, a turn's time was 11 s old

`turn_gets_a_stale_now`, found by an independent tester: 2,000 timers of 10 ms came due together, and each made a call with a deadline of 2 s. Some 1,650 of those had passed before their turns ran.

**Cause.** The clock was read before the run waited for the processors, for a place, and for a rehearsal.

**Fix.** After the last of those waits, the clock is read again if the reading is over 2 ms old. The handler, its beats and the history all get the new time. It never steps back for that.

**Test.** `TestTurnThatWaitedForItsRunGetsThePresentTime`.

**Cost.** One more reading of the monotonic clock for each turn.
