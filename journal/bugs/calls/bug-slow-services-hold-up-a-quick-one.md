# Slow services' large calls kept an idle service's call from leaving

`slow_services_hold_up_a_quick_one`. Fixed.

**Who found it.** An independent tester.

**How it showed.** Five slow services filled the budget for calls, and a call of 900 kB to a sixth passed its deadline unmade. It was never released.

**The cause.** Nothing was kept for a service that had no call under way.

**The fix.** Such a service may always make one attempt.

**Test.** `TestLargeCallsHoldUpNeitherSmallOnesNorClients`. The tester's script holds.

**Cost.** Each service may hold one call beyond the budget, up to [a ceiling for all](bug-reserves-of-many-services-outgrow-memory.md).
