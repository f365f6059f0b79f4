# Timers that were short of memory never fired

**Found by** an independent tester: `timers_short_of_memory_never_fire`.

**How it showed.** After a short stop at 256 MiB, a node fired no timer of any type, and used two cores.

**Cause.** A wait for memory drops the actor's order of timers. The new one said that every step had been overtaken, so the step gave up its room, was listed again, and waited again.

**Fix.** Each timer of a line [searches at its own turn](../../decisions/616-a-timer-searches-at-its-turn.md), and a failure is recorded where it happens.

**Test.** `TestTimersKeepTheirOrderThroughTiesAndWaitsForMemory/heavy`, which never ends without the fix, and the simulator's seeds from 13,000,000.

**Cost.** A search for each timer of a backlog.
