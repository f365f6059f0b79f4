# After a fix was deployed, parked timers fired in any order

`parked_timers_come_back_in_any_order`, found by a review. A deploy can park all of an actor's timers, while an old host cannot read its state. "Close" could then come before "open".

**Cause.** They were retried in the order of their ids, which are hashes.

**Fix.** An actor's retries go through its parked mail first, and then through its timers by their due times. A timer that is not parked still waits for none that is.

**Test.** `TestParkedTimersAreRetriedInTheOrderOfTheirTimes`.

**Cost.** A read for each parked timer, and 64 bytes while its actor is retrying.
