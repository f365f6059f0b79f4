# A suspended machine woke with its lease

`lease_outlasts_suspension`

**How it showed.** It was [noted](../../decisions/15-the-majority-lease.md#limits) and left. Go's monotonic clock stands still while a machine is suspended, so a node could wake in a minority and work for up to 4 s more. No history could fork.

**Fix.** The lease's clock adds the time asleep, which on Linux is the difference between `CLOCK_BOOTTIME` and `CLOCK_MONOTONIC` (`internal/env/suspend.go`). That is read again whenever
the wall clock has jumped, as it does on waking. A node that has slept for 2 s also says that it is behind.

Our first version took any jump of the wall clock for sleep. But [wrong clocks are outvoted](../../../internal/cluster/membership/clocks.go) by comparing them with this one, which must not follow them.

**Test.** `TestBugLeaseOutlastsSuspension` and `TestSleepIsCountedAndAStepOfTheWallClockIsNot`. Neither suspends a real machine.

**Cost.** One more reading of the clock each time that the lease is read; not measured.

**What is left.** Other systems than Linux, and a hypervisor that hides a pause from all of its guest's clocks. Such a node stops within 4 s of its own time, and commits only what a majority of replicas accepts. That is [an open bug](bug-hidden-pause-keeps-lease.md).
