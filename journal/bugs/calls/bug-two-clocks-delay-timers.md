# With only two clocks, one that was behind stopped all timers

`two_clocks_delay_timers`, and `two_clocks_after_outage`, which is **open**.

**How it showed.** One node of three was down, and the other two restarted, one with its clock a day behind. No timer fired until the third was back, the clock was set, or the day had passed.
A cluster on two machines is always so placed.

**The cause.** [The time is the median of the machines' clocks](../cluster/bug-clock-ahead-fires-early.md), and neither node [remembered a third](../cluster/bug-wrong-clock-beside-dead-node.md). Timers waited for both, so as not to be early.

**The fix.** A node remembers the last time that was reached, carries it on by its monotonic clock, and saves it with its next sync. If one of two clocks has gone back from that by more than 2 s, timers go by that.
It is made to run a little slow, so it is never ahead of the true time, and clocks that agree overrule it.

**Tests.** `TestBugTwoClocksDelayTimers`, `TestTwoClocksGoOnFromWhatWasReached`.

**Cost.** One more row on each disk, written at most once a second, by a sync that happens anyway.

**Not taken.** Believing the later clock once the earlier has gone backwards. If the later is a day ahead, and a sound one is set back by a minute, a day's timers would fire early.

**Attacked.** An independent reviewer found that the first fix made timers early, where they had been on time. It overruled any clock that fell behind, so a node whose own ran 5% fast, as one
does while a daemon slews it, was 30 s early after ten minutes. Hence the 2 s (`TestOfTwoClocksOneThatRunsFastIsNotFollowed`). A clock that runs slow looks the same from the other side, and so makes timers late.
A second reviewer found that one slow answer could do the same. A clock 3 s ahead seems to agree with an answer that took 3.2 s, so its time was remembered as reached, and the peer's right clock
then seemed to have gone back: timers stayed 3 s early, less 21 s a day. Now only an answer that took at most 1 s moves what is remembered (`TestSlowAnswerDoesNotKeepTimersEarly`).
The cost is that over a link which is always slower than that, a clock that is set back can make timers late again. A third reviewer showed that until the next answer, a slow one [still hid an error](bug-slow-answer-hides-clock-error.md) as large as its delay. That is fixed too.

## What is left, and why it has no fix

Timers are still late by the time from their host's last sync to its restart, or by the clock's error if that is less, and by 21 s more for each day that the clock stays behind. `TestBugTwoClocksAfterOutage` shows it: after two hours down, one clock
is an hour behind. The nodes see the same disks and the same clocks after one hour down with the other clock an hour ahead, and there the timer must not fire. Only a third clock can tell.
Likewise a turn on a clock that is ahead sets its timers late: to give it the earlier time would have them set early whenever the other clock is the wrong one.

**To avoid it,** run on three machines or more, and watch their clocks.
