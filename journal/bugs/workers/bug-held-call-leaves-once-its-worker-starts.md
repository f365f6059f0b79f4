# Held and cancelled calls left once their worker had started

**Found by** an independent tester: `held_call_leaves_once_its_worker_starts`.

**How it showed.** 30 debits reached the bank over 4 s after `calls hold` had succeeded. Ten had been cancelled too.

**Cause.** The last look at a call came before the wait for a worker, in Go and in the pool for Python and TypeScript.

**Fix.** Whoever hands a call to a provider asks `app.MayEnter` last. The host then looks again if any time has passed, whatever the wait was. After 0.1 s it also takes a new permit of the service's rate.

**Tests.** `TestACallThatWaitsForItsWorkerCanStillBeStopped`, `TestACallIsLookedAtOnceItsWorkerHasStarted`.

**Cost.** An attempt that has waited for over 2 ms confirms its host's leadership a second time.
