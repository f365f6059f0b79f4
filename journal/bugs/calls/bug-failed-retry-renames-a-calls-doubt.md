# A failed retry changed the kind of a call's doubt

`failed_retry_renames_a_calls_doubt`, found by an independent tester. Calls that were parked as `key_may_differ` during an upgrade were shown as `erased_answer` after one failed retry.
The next `calls retry --doubt key_may_differ` found none, exited 0, and left ten debits unpaid.

**Cause.** Below cluster version 13 only the reason says which doubt a call has, and a failed retry replaced it with the provider's error.

**Fix.** The reason of a call in doubt keeps that doubt in front, and has the last failure after it.

**Test.** `TestFailedRetryLeavesACallItsDoubt`.

**Left.** An erasure of the actor blanks the reason too. Such a call is then listed as `erased_answer`, with the other calls of erased actors.

**Cost.** None.
