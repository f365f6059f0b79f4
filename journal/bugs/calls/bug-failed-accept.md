# One failed accept closed the API for good

`failed_accept`

**How it showed.** After one accept had failed with ENOBUFS the node ran on without its API, and logged nothing.

**Cause.** `net/http` retries only errors that call themselves temporary, and we dropped the error with which it gave up.

**Fix.** The API's listener fails only once it is closed. After any other error it warns, pauses for 50 ms and tries again, as the other two ports do.

**Test.** `TestBugFailedAccept`. **Cost.** None.

**Attacked.** An independent reviewer read the fix for loops and hangs, found none, and saw its test fail with the fix undone.
