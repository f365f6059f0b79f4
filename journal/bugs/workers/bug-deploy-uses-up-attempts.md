# A deploy used up a call's attempts

**Found by** an independent tester: `deploy_uses_up_a_calls_attempts`.

**How it showed.** With a release's files in place and the nodes not yet restarted, 6 of 6 debits gave up. Their provider had never run.

**Cause.** The providers' worker could not start, and the node reported that as `ErrNotSent`. That is a provider's own word, and counts as an attempt.

**Fix.** It is `ErrNoWorker`, as for a turn, and counts none.

**Test.** `TestAPoolWithoutWorkersSaysSoUntilOneStarts`.

**Cost.** None.
