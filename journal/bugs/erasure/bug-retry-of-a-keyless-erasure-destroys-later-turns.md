# The retry of an erasure without an id erased later turns

**Found by** an independent tester: `retry_of_a_keyless_erasure_destroys_later_turns`.

**How it showed.** A `DELETE` got 503 and the advice to retry. It was applied, a deposit followed, and the retry erased that.

**Cause.** The gateway drew an id for each request that had none.

**Fix.** Such a request gets 400, as a send does. The clients and the command draw one id for all their attempts, and the command prints it.

**Test.** `TestBadErasuresEraseNothing`.

**Cost.** A program that sends `DELETE` without `Idempotency-Key` must add one.
