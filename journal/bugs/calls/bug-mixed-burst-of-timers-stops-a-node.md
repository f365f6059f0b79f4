# A burst of quick and slow timers ended a node

`mixed_burst_of_timers_stops_a_node`. Fixed.

**Who found it.** An independent tester.

**How it showed.** 1,600 timers came due at once on two cores. One in four computed for 0.1 s, and the rest did nothing. The node took them for endless loops, and exited.

**The cause.** A handler that has been slow needs no place to run, and the admission queue paces it by its latest run. One quick run sets that cost to nothing. All who wait then have neither bound, share the processors, and overrun together.

**The fix.** A run that has no place and has not been paced waits for one of the handler's passes, of which there is one for each processor, or for a turn in the admission queue. Quick runs soon give their passes back. Runs that sleep leave the processors idle, so the queue moves. No run's time can lift both bounds.

**A failed attempt.** `beginRun` went round until a run had either a place or its turn in the queue, and a handler whose latest run was quick needed a place again. The script held, in one run. But `TestThousandsOfSlowActorsHoldUpNoLaterBatch` failed, with a turn a quarter of a second late: after a quick run, runs that only sleep take the places, and others wait behind them. No actor may wait for a slow one, so the change was dropped.

**Not tried.** To call nothing spinning while abandoned calls return: endless loops make sound calls overrun and return too, so they could hide for good. To pace by a decaying mean: that is one more guess.

**Test.** `TestAQuickRunLetsNoBurstOfSlowOnesPastTheQueue`. The tester's script held in 3 runs of 3.

**Cost.** While a quick handler counts as slow, as for a moment after a pause, those of its runs that find no pass pay the queue as slow ones do. Beside sleeping runs of the same handler, a tester saw the rate of quick sends fall by 30 to 45%, against 0 to 20% at 79a1140c (two runs, on a busy machine).
