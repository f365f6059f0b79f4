# A kept panic showed an erased state

`late_failure_quotes_an_erased_state`, found by an independent tester: a handler panicked after its caller's time was up. The actor was erased, and the caller's retry got the old panic's text.

**Cause.** The host keeps a failure that came too late for a minute, to tell it in place of a run. No erasure cleared it.

**Fix.** Every turn that erases drops its actor's kept failures.

**Test.** `TestFailureThatCameTooLateIsNotToldAfterAnErasure`.

**Cost.** Such a retry runs its handler again.
