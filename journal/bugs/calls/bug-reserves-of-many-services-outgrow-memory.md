# The reserves of many services outgrow a node's memory

`reserves_of_many_services_outgrow_memory`. Fixed.

**Who found it.** An independent tester, on real processes.

**How it showed.** With 100 slow services, each with 20 calls of 50 kB, a node of 256 MiB peaked at 276. With 80 it peaked at 245. 79a1140c peaks at 335.

**The cause.** Each service had a reserve, or one call of any size, beyond the budget for calls, and nothing bounded their sum. That came with the fix of `large_calls_hold_up_another_service`.

**The fix.** Calls have a ceiling, of four times that budget. A reserve is at most an equal part of it, which changes nothing up to 16 services.
At the ceiling, calls that are [larger than their service's reserve](bug-ceiling-of-calls-stops-a-quick-service.md) take turns in one line. A call leaves whatever its size once the others are below the ceiling, so small ones cannot pass a large one for ever.

**Test.** `TestCallsToManyServicesShareABound`. On four busy cores the tester's script peaked at 336 MiB before, and at 182 after. With three calls of 900 kB to each of its services, it peaked at 193.

**Cost.** With more than 16 services, each makes fewer large calls at once while the budget is used up. Once slow services hold a quarter of `--memory` in calls, another's call waits for its turn if it is larger than a reserve.
