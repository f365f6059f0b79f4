# Three seconds of wrong clock silenced a repeating timer for a day

`clock_step_silences_beat`

**How it showed.** A host's clock was a day ahead for three seconds. A timer that repeats every 10 s then did not fire for a day.

**The cause.** A repeating timer fires once for all the beats that it has missed, and is saved as due at the next. By the wrong clock it had missed a day's.

**The fix.** The same as for [a timer that fired early](../cluster/bug-clock-ahead-fires-early.md), at no further cost. A timer's turn is dated by the time that most
machines have reached, and missed beats are counted from that.

**Test.** `TestBugClockStepSilencesBeat`.

**Attacked.** Together with [that fix](../cluster/bug-clock-ahead-fires-early.md), with old and newly set repeating timers. The test fails with the fix undone.
