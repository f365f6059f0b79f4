# A provider's rehearsal can reach its service

`rehearsal_reaches_a_service`. **Open.** It is what is left of [`sandbox_refusal_is_final`](../handlers/bug-sandbox-refusal-is-final.md) for services.

**Who found it.** We did, by reading.

**How it shows.** The result of a rehearsal is dropped, but a service remembers the first request under a key. If that came from a sandbox, and the provider built it from data which only a node loads, the node's attempt gets the answer to the wrong request.
It takes such a provider, and one of these:

- One call was running at two deaths, both times before its request had reached the service.
- The provider has crashed a process within the hour, or the call is parked for that.
- The provider ignores its context, and the call was running at a death before its request had left.

**What was done.** A provider is no longer rehearsed because it was busy at kills, or has hung. A call that was running at one death is rehearsed with a cancelled context. That costs one more death if the crash needs the service's answer.
While a call that has died twice is rehearsed in full, the provider's other calls wait [3 to 10 s](bug-fatal-provider-of-slow-service-kills-for-ever.md). At first they failed for 10 s, which with their backoff made them up to 19 s late in simulated seeds 10 and 25.

**Why the rest stays.** A provider that ends its process on reading an answer, as with `log.Fatal`, shows that only if it gets one. Without a full rehearsal each of its calls would be [deadly only in a node](../handlers/bug-deadly-only-in-a-node.md),
and a service that changed its answers would stop the cluster. A rehearsal under another key would charge twice.

**Tried, and not kept.** Every rehearsal of a provider got a cancelled context. This bug's test then passes. But with a service whose answer is fatal, three real nodes died 43 times in 120 s, at an even pace, where they now die 6 or 7 times.
Holding the whole provider after some deaths would end that, but `log.Fatal` leaves the same folder as a kill, so kills would then stop sound payments.

**Test.** `TestBugRehearsalReachesAService`, expected to fail.

**To avoid it,** build the request from the provider's arguments alone. Two nodes whose data differ would otherwise send two requests under one key as well.

**Later.** Closed, as [entry 198](../../decisions/198-providers-are-not-rehearsed.md) tells. The tests that are named above were replaced.
