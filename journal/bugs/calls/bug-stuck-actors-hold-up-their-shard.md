# Stuck actors held up the healthy ones of their shard

`stuck_actors_hold_up_their_shard`. After a rollback, 500 actors answered 503. A message to a healthy actor of that shard then waited in the Go client for far over 15 s.

**Cause.** Their 503s opened the shard's breaker, whose trials took four lines at a time, in turn. The healthy one was last.

**Fix.** Two of a trial's four lines are now those that have had fewest attempts, the newest first. A healthy actor's message goes with the next trial, and its success closes the breaker.
Python and TypeScript have no breakers.

**Test.** `TestBugStuckActorsHoldUpTheirShard`.

**Cost.** A search of the shard's waiting lines for each trial. The healthy message still waits for that trial, up to about half a second, and for the stuck ones in its batch:
the client cannot tell one actor's 503 from a shard's.

**Attacked.** The test fails with the fix undone, and the first case holds. Reading found nothing more.
