# One provider's slip stopped the calls to every service

**Found by** an independent tester: `one_providers_slip_stops_every_service`.

**How it showed.** While a tracker was down, its provider in TypeScript or Python ended or blocked the worker at each attempt. None of 30 calls to a sound bank was answered in a minute.

**Cause.** All providers shared one worker, and nothing was kept apart after its end.

**Fix.** Each service that loses a call that way has workers of its own for ten minutes. An attempt that ran out of time beside another service's is not counted.

**Test.** `TestOneServicesProviderHoldsUpNoOthers`.

**Cost.** One more worker for each such service that has had a call in the last minute, and up to two more in a search.
