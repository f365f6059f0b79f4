# A tie let later timers pass a chain

**Found by** an independent tester: `tie_lets_a_later_timer_pass_a_chain`.

**How it showed.** After a pause, a closing timer ran before nine steps that were due earlier.

**Cause.** A step was set for the very time of the timer that went next, and sorted before it by name. The line took that for a failure, and never listed it again.

**Fix.** Each timer of a line [searches at its own turn](../../decisions/616-a-timer-searches-at-its-turn.md), and a failure is recorded where it happens.

**Test.** `TestTimersKeepTheirOrderThroughTiesAndWaitsForMemory/ties`, and the simulator's seeds from 13,000,000.

**Cost.** A search for each timer of a backlog.
