# A gate for runs that compute

A turn may take 2 s by the clock. If enough sound ones share the processors, [all of them overrun](../bugs/workers/bug-costly-sound-turns-overrun.md).
Yet runs that sleep must not wait for each other, and Go does not say how much processor time a goroutine has had.

## Options

Only the last was built. The others were rejected by reading.

| Option | Why not |
| --- | --- |
| End a round of the queue only at a true idle moment | One endless loop on one core would stop all clients. It does nothing for a worker. |
| Give each run more time when the processors are shared | All runs of a burst hold their states at once, heartbeats wait behind them, and a burst of loops is found as much later. |
| A bound by the handler's forecast | It is wrong for a handler that has been cheap so far. |
| A bound in the node on its calls to a worker | Quick calls need hundreds under way to fill the pipe. |
| One gate for all handlers | A quick send would wait for another handler's whole burst. |
| **A gate for each handler, in the process that runs it** | Chosen. |

## The rule

A handler has at most one run more under way than there are processors. The first in line goes in all the same if Go's count of running and runnable goroutines shows an idle processor.
So nothing is forecast, and sleepers pass. Handlers that have a line divide the places. The node takes this step before it sets the run's alarm and dates its turn.

In a worker the node keeps the time limit. So a call in line reports its wait, which is added to the limit, and asks for the time again before it begins.
A call gives up its place while it waits for rows. Otherwise it would look like a sleeper, and a whole burst would get in before the first row came.
Each run that overruns there makes room for two more, since a loop shows itself only by using all its time.

## Result and costs

The 60 timers of 0.4 s fire within 15 s on two busy cores, with no overrun. They are 12 s of work.

- Each run pays for a look-up and two atomic additions. That was not measured.
- On one core two runs share the processor, so a burst of a handler that needs over half its limit still overruns.
- While no processor is idle, a handler that sleeps has no more runs than one that computes.
- A handler in the node that first blocks and then computes is let in while it blocks.
- The first runs of several handlers that burst at once are bounded for each, not together.
- The simulator has no gates, since the count of goroutines is the real machine's.
