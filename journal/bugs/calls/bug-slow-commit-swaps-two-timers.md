# A timer passed an earlier one whose turn was not yet committed

`slow_commit_swaps_two_timers`, found by an independent tester: one turn set `expire` for 400 ms, and the next `remind` for 250 ms. That commit took 0.6 s, and `expire` fired first.
On nearly full disks, a small timer likewise passed a large one that was held.

**Cause.** The order was only that in which the scan of the disk found timers. It sees none that is unsaved, and one that is turned away comes back a second later.

**Fix.** The order is kept at the timer's turn (`internal/host/timer_order.go`). The actor is asked for its earlier timers, saved or not, and those go first. If one of them is held, so are all behind it.
Two kinds hold up none, as before: a timer whose handler fails, and one that is set in the past after the later one has come to its turn. Either could do so for ever.
Timers for the same millisecond have no order but the scan's.

**Not taken.** Having the later timer come back after a second would delay it in plain use. Having its job fire whichever timer is earliest would let a chain of timers in the past starve it.

**Tests.** `TestTimerWaitsForEarlierOnesThatAreNotYetSaved`, `TestTimerWaitsForAnEarlierOneThatHasNoRoom`.

**Cost.** A timer's turn reads its slice's agenda up to its own time. An actor in memory remembers how far it has looked.
