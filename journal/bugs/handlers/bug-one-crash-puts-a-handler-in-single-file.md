# One crash puts a busy handler in single file

`one_crash_puts_a_handler_in_single_file`. Open. No loss or wrong answer was seen.

**Who found it.** An independent tester, on real processes.

**How it shows.** On nodes of 256 MiB whose program takes 1 s to start, a handler got 40 messages a second that need 48 MB for a moment, and 150 that take 80 ms.
From 25 to 50 s after one stack overflow in it, 42% of its sound sends failed, nearly all with 503. By the code, that lasts for the 3 minutes of rehearsals.

**The cause.** Rehearsals pile up while a sandbox starts, and pass its limit of memory. The handler's rehearsals then [begin one by one](bug-one-crash-holds-a-handler-with-scratch-memory.md), whatever memory each needs: some 12 a second on each node.
Before that change, none of these sends passed.

**The fix.** None was tried. The turns could end once the pile has drained, or go by the sandbox's free memory. Either is one more guess about which calls are safe together,
and [two such guesses](bug-two-kills-convict-a-handler-with-scratch-memory.md) had to be undone. One let a leak kill nodes for ever.

**Test.** `test/bugs/real/one_crash_puts_a_handler_in_single_file/run.py`, which is expected to fail.

**Since closed,** with its tests, when [workers replaced the quarantine](../../decisions/530-go-in-workers-after-a-crash.md).
