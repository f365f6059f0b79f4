# Nine large calls got every send to their node refused

`large_calls_shut_out_all_clients`. Fixed.

**Who found it.** An independent tester.

**How it showed.** With calls of 1 MB to six slow services, a node of 256 MiB gave 429 to all sends and reads. It came of [the bound on calls' memory](bug-calls-under-way-outgrow-memory.md), and was never released.

**The cause.** Calls claimed from the messages' budget, and nothing bounded all services together.

**The fix.** Calls have a budget of their own, half as large.

**Test.** `TestLargeCallsHoldUpNeitherSmallOnesNorClients`. The tester's script holds.

**Cost.** Fewer large calls are made at once, and those of several slow services [can slow another's](bug-large-calls-hold-up-another-service.md).
