# Requests that hung in an outage stopped a provider for good

`hung_requests_stop_a_provider_for_good`. Fixed. With a sandbox it came with [rehearsals](../handlers/bug-sandbox-refusal-is-final.md), and was in no release.

**Who found it.** One of our testers.

**How it showed.** A provider ignores its context, and for 45 s its service took requests and never answered them. 75 s after the service was back, none of 30 new payments had been made.

**The cause.** Code with 1,024 abandoned calls was held until some of those returned, and these never do. Earlier, a provider moved to the sandbox after four, where such calls are killed. It must not any more, since the service would see a sandbox's requests.

**The fix.** The hold is a circuit breaker (`internal/quarantine/breaker.go`). One call in 10 s is let through, and once any call returns, all may run until the next is abandoned. That goes for handlers too, and for programs without a sandbox.
We did not have the node exit, as it does for endless loops: an outage of one service would then restart all nodes together, again and again.

**Test.** `TestBugHungRequestsStopAProviderForGood`.

**Cost.** The number of abandoned calls has no bound any more. An outage leaks one more every 10 s, and a service that answers some requests and leaves others hanging leaks each of those, until the node is restarted.
