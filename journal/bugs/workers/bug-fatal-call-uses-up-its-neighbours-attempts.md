# A fatal call used up its neighbours' attempts

**Found by** an independent tester: `fatal_call_uses_up_its_neighbours_attempts`.

**How it showed.** With three attempts each, about 20 of 390 sound debits gave up, because ten others crashed their worker. Most of those ten gave up too, and so were not parked.

**Cause.** Each round of the search for the culprit was a failed attempt of every call in it. In Python and TypeScript there was no search, and every end of the worker failed all its calls.

**Fix.** Such an attempt is *interrupted*: it may have acted, and is not counted. That alone would let a fatal call in Python stop all others for ever. So there an interrupted call goes on to a worker with eight calls, and then to one with a single call. Only a call that was alone, or out of time, has failed.

**Tests.** `TestAFatalCallUsesUpNoAttemptOfOthers`, `TestOnlyTheCallThatEndsItsWorkerHasAFailedAttempt`.

**Cost.** A service may see a key more often than `Attempts`, as after a failover. In Python and TypeScript the search takes up to two more workers, until a minute after its end.
