# Large calls held up another service

`large_calls_hold_up_another_service`. Fixed in part. No release had it.

**Who found it.** An independent tester.

**How it showed.** On a node of 256 MiB, four slow services each got four calls with a request and a sequel of 1 MB. Then 20 actors each made a call of 51 KB to a fifth. Only 4 of those left within 15 s,
and 12 once [each service could make one attempt](bug-slow-services-hold-up-a-quick-one.md).

**The cause.** The four had used up the budget for calls. Beyond that a service could hold one call, whether of 6 MiB or of 5 KiB.

**The fix.** It may hold those 6 MiB in any number of calls, or a quarter of the budget if that is less.

**Test.** `TestCallsWithinTheirServicesReservePassLargeOnes` has 12 calls, and the first script holds. `TestBugLargeCallsHoldUpAnotherService` has 20, on a smaller budget than that script's, and is expected to fail: only 16 leave.

An independent tester found that `TestLargeCallsWaitForMemory` measures no memory. With both calls of `letGo` removed it still passed, while a real node peaked at 526 MiB and not 190. The test now counts the rows in the heap, and fails if a call that waits keeps its row.

**Cost.** The most that a service can hold beyond the budget is as before, but smaller calls now reach it too. Beyond that reserve, services still share the budget. [Many services have smaller reserves](bug-reserves-of-many-services-outgrow-memory.md).
