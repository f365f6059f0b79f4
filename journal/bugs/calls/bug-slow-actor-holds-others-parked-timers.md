# A slow actor kept other actors' messages parked

`slow_actor_holds_others_parked_timers`. Fixed.

**Who found it.** One of our testers.

**How it showed.** A fix was deployed for a handler that had parked many timers. One actor had 500, of 300 ms each, and others in its shard stayed parked until it was done.

**The cause.** Parked messages were retried a page at a time, and the next page waited for all of the last.

**The fix.** Each actor retries its own, and the scan goes on to the next actor at once. Up to 64 of a shard's actors do so at a time.

The old scan also dropped the field by which it was to [retry an answer before its time-out](../values/bug-parked-answer-loses-to-timeout.md), so it never did. The new one keeps it.

**Test.** `TestBugSlowActorHoldsOthersParkedTimers`.

**Cost.** A retry reads each parked message once more.

**What was left.** 64 slow actors in one shard held up the rest. That was [mended later](bug-many-slow-actors-hold-parked-retries.md).
