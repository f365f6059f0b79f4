# Rotating a token ended every watch

`token_rotation_ends_watches`. After a rotation by the book, sends went on, and the watches of all three clients ended with `unauthenticated`.

**Cause.** A stream keeps the token that opened it. The node ends it when that is revoked, and the clients took this for final.

**Fix.** They open it again with the current token, from the next turn. Only a verdict on that token ends the watch. In Go this holds for every read.

**Tests.** `TestBugTokenRotationEndsWatches`, and "a watch outlives its token" in the Python and TypeScript suites.

**Cost.** In Python and TypeScript, one more request before a watch with a revoked token ends.

**Attacked.** The test fails with the fix undone, and the first case holds. Reading found nothing more.
