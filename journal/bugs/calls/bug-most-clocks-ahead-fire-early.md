# Timers fire early when most clocks are ahead

`most_clocks_ahead_fire_early`. **Open.** It is what [`clock_ahead_fires_early`](../cluster/bug-clock-ahead-fires-early.md) left.

**How it showed.** [The recorder](../../decisions/162-the-promises-checked-where-they-were-least-tried.md) put four clocks of seven an hour ahead, and timers fired early, once each. With three of seven none did.
The guarantees admit this, but P21 says that a timer never fires before it is due, so it is a bug.

**Test.** `TestBugMostClocksAheadFireEarly` is expected to fail.

**Cause.** The cluster's time is that of most machines. It has no other source.

**Why no fix is possible.** Take two runs. In the first all clocks are right, and then most of them go a day ahead. In the second all are a day behind, and then most are set right.
Every reading of a clock and every message is the same in both. The timer must wait in the first. In the second it is due, only one clock of three is still wrong, and promise 4 says that it fires.

**Considered.** Waiting for all clocks would spare the first run, and let one clock that is behind silence every timer, against promise 4. Going by the monotonic clock ignores a true correction for ever, and does not survive a reboot.

**The way out.** Give the machines several independent sources of time, so that one bad source cannot move most of them.
