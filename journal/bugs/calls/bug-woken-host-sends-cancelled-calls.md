# A host that woke from a pause made calls that had been cancelled

`woken_host_sends_cancelled_calls`, found by an independent tester: a paused host's successor saved the cancellations, and the sequels ran. Five seconds later the old host woke, and the service took the deposits.

**Cause.** The last look at a call read only the node's own disk. On waking, the calls' alarm raced with whatever ends the session.

**Fix.** Every attempt, also at a parked call, begins in `shard.try`. That now has a majority confirm that the node still hosts the shard, and only then reads the call for the last time.
A pause that falls between that reading and the request's leaving is an attempt that was cut off, which no host can prevent.

**Test.** `TestCutOffHostBeginsNoAttempt`.

**Cost.** An attempt takes a round trip to a follower longer, during which it has its slot, and reads its row once more. Attempts that begin together share the round trip.
