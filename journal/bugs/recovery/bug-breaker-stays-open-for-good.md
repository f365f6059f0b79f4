# A shard that had recovered got no message

`breaker_stays_open_for_good`. While one shard was down and had filled the room for such messages, another that had long recovered got `ErrBacklog` for ever.

**Cause.** Only a message closes a breaker. The messages that opened this one had left, and a new one was counted against the full room, and so never let in.

**Fix.** An open breaker counts for that only while something waits for it or is in flight to its shard. Otherwise a message is let in, and becomes its trial.
Python and TypeScript have no breakers.

**Test.** `TestBugBreakerStaysOpenForGood`.

**Cost.** A few messages for each failing shard may go beyond that room. The bound of three times `MaxPendingBytes` holds as before.

**Attacked.** The test fails with the fix undone, and the first case holds. Reading found nothing more.
