# A pause made a handler of 10 ms overrun

`pause_fails_a_sound_handler`, found by an independent tester: all nodes were paused for 2.5 s. The sends whose handlers were running got a final 500.

**Cause.** The watchdog's clock runs through a pause, and on waking it raced with the handler.

**Fix.** The watchdog looks four times in a timeout. A look that is over a quarter of the timeout late adds that time, once for each call. If it did so always, handlers that spin would be spared for starving the node.

**Not taken.** Judging only the last look's lateness. After a pause of just the timeout, that look is on time.

**Test.** `TestWatchdogLeavesOutOnePauseOfTheProcess`.

**Cost.** On a badly starved node, a handler that hangs may be abandoned up to one timeout later.
