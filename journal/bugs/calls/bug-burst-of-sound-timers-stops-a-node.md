# A burst of sound timers ended a node

`burst_of_sound_timers_stops_a_node`. Fixed.

**Who found it.** An independent tester.

**How it showed.** 400 timers of 0.1 s came due at once, for a handler that had not run since the start. The node took them for endless loops.

**The cause.** A few places bound a quick handler's runs, and the admission queue a costly one's. One slow run lifted the first bound, and the second took several. In between, all who waited ran at once, and overran together.

**The fix.** `beginRun` has a run that has neither a place nor been paced wait in the queue, at the whole cost of the handler's latest run.

**Test.** `TestABurstOfAHandlerThatProvesSlowWaitsInTheQueue`.

**Cost.** After one slow run, the next ones pass the queue until one has been quick.

A burst that mixes quick and slow runs needed [another fix](bug-mixed-burst-of-timers-stops-a-node.md).
