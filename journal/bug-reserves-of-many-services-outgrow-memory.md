# The reserves of many services outgrow a node's memory

`reserves_of_many_services_outgrow_memory`. Open.

**Who found it.** An independent tester, on real processes.

**How it showed.** With 100 slow services, each with 20 calls of 50 kB, a node of 256 MiB peaked at 276. With 80 it peaked at 245. 79a1140c peaks at 335.

**The cause.** Each service has a reserve beyond the budget for calls, and nothing bounds their sum. That came with the fix of `large_calls_hold_up_another_service`.

**The fix.** None was tried. That fix stays, since its bug took only a few services.

**Test.** `test/bugs/real/reserves_of_many_services_outgrow_memory/run.py`, which is expected to fail.
