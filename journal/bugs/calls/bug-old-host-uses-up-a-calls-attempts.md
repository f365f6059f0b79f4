# In a deploy, old hosts gave up calls that they had never made

`old_host_uses_up_a_calls_attempts`, found by an independent tester: a canary made payouts with five attempts, and a new field in the request. It stopped. The old hosts spent the attempts on failing to read the request, and no payout reached a sound service.

**Cause.** Every error counted as an attempt, and most as one that may have acted.

**Fix.** An attempt counts only if the provider was entered. It was not if the program lacks the service, cannot read the request, or holds the provider after crashes.
Such a call shows as failing, with the reason, and waits for a host that can make it. Its deadline still holds, and `MayHaveActed` stays false. With no count to back off by, it waits for as long as it has been failing, up to 10 s.

**Not taken.** Parking it, as mail is parked. A parked call counts as one that may have acted.

**Test.** `TestOnlyAnAttemptThatEntersItsProviderCounts`.

**Cost.** A call to a service that no release provides no longer ends by its `Attempts`. It takes a deadline, or `keelhaul calls skip`.
