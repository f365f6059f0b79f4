# An overrun in the sandbox held its actor for 94 s

`sandbox_holds_actor`

**How it showed.** A suspect handler scanned one item in an endless loop.

**Cause.** Its first 32,769 waits for rows did not count against its time, and each fetched 64 rows of 32 KiB.

**Fix.** Waits earn a call at most half as much time again: 6 s in all, by default. A scan begins with a page of 8 KiB. A mere suspect that runs out of time
like this is [tried in the node](../calls/bug-suspect-call-never-acquitted.md).

**Tests.** `TestBugSandboxHoldsActor`, `TestWaitingForRowsEarnsHalfAsMuchTimeAgain`.

**Cost.** While its handler is proven deadly, a sound turn that needs over 6 s of round trips fails. That takes tens of thousands of reads in no order, in a collection of over 2 MiB.

**Attacked.** It held, in real children with 2 s for a call and 1,200 rows of 32 KiB. Endless gets in no order over 12 collections, endless whole scans, endless scans of one row,
and eight goroutines that scanned at once were each ended after 3.02 s.
