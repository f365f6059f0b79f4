# A turn that waited for a worker got a stale time

**Found by** an independent tester: `turn_in_a_worker_gets_a_stale_now`.

**How it showed.** With a `Setup` of 5 s, `t.Now()` was 5.1 s old, and 12 of 12 timers for 3 s later fired at once.

**Cause.** The host read the clock after the waits that it knew of. A worker's start, and each repeat after a crash, came later. The pool for Python and TypeScript had the same waits.

**Fix.** The host no longer dates a turn for a worker. It gives a function, `Redate`, which is called at each hand-over to the code. A step's line gets its new time without a second reading of its body or state.

**Tests.** `TestATurnThatWaitsForItsWorkerHasTheTimeOfItsStart`, `TestAStepThatWaitsForAWorkerHasTheTimeOfItsStart`.

**Cost.** One reading of the clock for each request to a worker.
