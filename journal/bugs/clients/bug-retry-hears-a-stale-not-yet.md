# A retry heard a "not yet" that no longer held

**Found by** an independent tester: `retry_hears_a_stale_not_yet`.

**How it showed.** A fee timed out, another client booked the shipment, and 3 s later the fee was told that it had not been booked. The fix of `slow_not_yet_stops_a_source` had brought that.

**Cause.** A late `NotYet` was kept for a minute, as if only its own sender could send what it waits for.

**Fix.** It is told only to an attempt that has too little time to hear a fresh one, and only while the actor is at the same position. The position alone would bring back the hang for a busy actor, which moves between any two attempts. So once two answers in a row were out of date, the third is told to a short attempt that comes within 5 s.

**Test.** `TestALateNotYetIsToldOnlyWhileItHolds`.

**Cost.** A busy actor runs the handler three times before it is heard. That third answer can still be up to 5 s old. It is never applied, so it may be sent again.
