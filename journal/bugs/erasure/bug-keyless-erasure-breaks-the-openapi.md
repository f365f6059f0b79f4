# The OpenAPI document said that an erasure needs no id

`keyless_erasure_breaks_the_openapi`

**Who found it.** An independent tester of [the fix that demands the id](bug-retry-of-a-keyless-erasure-destroys-later-turns.md), before that was released.

**How it showed.** A `DELETE` with just the headers that `/openapi.json` required got 400.

**The cause.** The route changed, and its description did not.

**The fix.** The description requires `Idempotency-Key`.

**The test.** `TestAnErasureNeedsItsID`.
