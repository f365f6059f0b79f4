# Three kills gave up a sound call

`held_call_uses_up_its_attempts`, found by an independent tester: a call was under way at three kills, and so was held for 10 s. Its sequel got `ErrGaveUp` meanwhile.

**Cause.** Each refusal by the quarantine counted as an attempt.

**Fix.** [An attempt counts only if the provider was entered](bug-old-host-uses-up-a-calls-attempts.md).

**Test.** `TestHoldAfterKillsUsesUpNoAttempts`.

**Cost.** None beyond that entry's.
