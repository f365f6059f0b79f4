# A wait for memory let a later timer pass

**Found by** an independent tester: `wait_for_memory_swaps_two_timers`.

**How it showed.** After a short stop at 256 MiB, nine actors in ten fired their last timer before the steps of a chain.

**Cause.** A line took a timer that had come to its turn, and was still set, for one that had failed. It had only waited for memory.

**Fix.** Each timer of a line [searches at its own turn](../../decisions/616-a-timer-searches-at-its-turn.md), and a failure is recorded where it happens.

**Test.** `TestTimersKeepTheirOrderThroughTiesAndWaitsForMemory`, and the simulator's seeds from 13,000,000.

**Cost.** A search for each timer of a backlog.
