# Asides put a shard behind, and no caller answered for it

`asides_in_no_account`. It was left by [`light_caller_refused`](../replication/bug-light-caller-refused.md).

**How it showed.** By reading, and then in `TestBugAsidesInNoAccount`. A caller's sends to actors of 600 KiB fail and are settled. Each takes an aside, for which the replicas write the state again.
The shard fell behind, but the caller was told of no delay, so it was not held back.

**Cause.** An aside's memory was in the workspace, and its weight in the shard's backlog. But only turns were added to a caller's unsaved bytes.

**Fix.** An aside is counted as a turn is: for its caller, or if it comes of mail or a timer, in the sum for which all callers answer.

**Cost.** While over 512 KiB of asides for mail and timers are unsaved, as when much mail is parked, light callers are held back by the shard's delay too.

**Read** by someone else, who found no leak: the same amount is taken off the same account when the aside is saved or lost, as for a turn. No new load was run.

**Its test could have hung,** like `TestCallerAnswersForTheLargeStatesThatItsTurnsKeep`. A flush waits for a delayed sync; if the write buffers fill meanwhile, a second writer waits for a mutex, and virtual time stops.
With 24 actors for its 8, that test hung in its first run. The host's three tests with slow syncs now have buffers of 128 MiB, and write a tenth of one. With those, 24 actors passed 38 of 38 runs.

**Attacked** later with `TestAsidesLeaveTheirAccountsWhetherSavedOrLost`: mail is parked, and then a settled failure, a retry of that mail and an attempt at a call wait on a host that is cut off.
They are counted while they wait, and all accounts are empty once they are saved or lost. It found nothing.
