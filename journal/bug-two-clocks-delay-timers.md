# With only two clocks, one that is wrong makes timers late

`two_clocks_delay_timers`. **Open.**

**How it shows.** One node of three is down, and the other two restart, one with its clock a day behind. No timer fires until the third is back, the clock is set, or the day has passed.
`TestBugTwoClocksDelayTimers` shows it. A cluster on two machines is always so placed. If the wrong clock is ahead, it is the timers that its turns set that are late.

**The cause.** [The time is the median of the machines' clocks](bug-clock-ahead-fires-early.md), and neither node [remembers a third](bug-wrong-clock-beside-dead-node.md). Timers wait for both, so as not to be early.

**Left to try.** A node could save the last time that most clocks had reached, which convicts a clock that is behind it. That cannot convict one that is ahead: the nodes may have been down for that long.

**To avoid it,** run on three machines or more, and watch their clocks.
