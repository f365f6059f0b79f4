# While a service was down, its large calls got other actors' sends refused

`failing_calls_use_up_the_disks_allowance`. Fixed.

**Who found it.** An independent tester.

**How it showed.** With 250 calls of 900 KB failing every second, a quarter of other actors' small sends got 429, "nearly full", on disks of 1 GiB that were 93% empty.

**The cause.** Each attempt was charged to the disk for the whole call. But after the first failure, the request and the sequel's body lie in a row of their own, which is not written again.

**The fix.** An attempt is charged for what its failure would write, or for what the service's last attempts have left to keep, whichever is more.

**The same mistake elsewhere.** That second figure fell only with answers, so after large replies it stayed high through a whole outage. Failures now lower it too.
Turns that took over half of the allowance kept out all parking, erasure and expiry, which are now sure of an eighth. And the refusal names the pace as a possible reason.

**Test.** `TestFailingCallsLeaveTheDisksAllowanceToOthers` and `TestTurnsAndBackgroundWorkDoNotStarveEachOther`.

**Cost.** Turns may lose an eighth of the allowance to background work.
