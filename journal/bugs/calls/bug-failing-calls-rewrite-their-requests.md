# Each failed attempt at a call wrote its request again

`failing_calls_rewrite_their_requests`. Fixed from cluster version 7.

**Who found it.** One of our testers.

**How it showed.** 3,000 calls of 200 kB waited for a service that refused connections. The disks had no time for anything else, and other actors' sends got 429.

**The cause.** The time of the next attempt is in the call's row, and so was the request.

**The fix.** At its first failure, a call whose request and sequel have 1 KiB or more moves those to a row of their own (`internal/journal/bulk.go`). That row goes when the call has a result, or is skipped or erased.

**Test.** `TestBugFailingCallsRewriteTheirRequests`.

**Cost.** A new field and a new row, from cluster version 7. A call that succeeds at once is stored as before. One that fails is written twice in all, and still read for each attempt.
