# A handler that crashed only beside itself killed nodes for ever

`crash_of_two_calls`

**How it showed.** A handler wrote to a global map without a lock. Nodes died for as long as its messages came.

**Cause.** It crashed the shared sandbox, but each call passed when it was repeated alone, so nothing was recorded against it.

**Fix and cost.** Any crash of the shared sandbox now keeps its code there: see [repeating_timer_kills](../calls/bug-repeating-timer-kills.md). Its messages are applied.

**Test.** `TestBugCrashOfTwoCalls`.
