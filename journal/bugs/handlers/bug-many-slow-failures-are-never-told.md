# Many handlers that failed slowly hung their senders

`many_slow_failures_are_never_told`. The handlers of 1,500 actors in one shard each panicked after 1.2 s. After half an hour, 1,436 of the Go client's calls still had no answer.

**Cause.** Their 503s opened the shard's breaker, which tries four actors at a time. A round took longer than the minute for which a host
[keeps a late failure](bug-slow-failure-is-never-told.md), so each attempt ran the handler anew, and got another 503.

**Fix.** `handler_failed` closes the breaker, as a refusal does: the shard has answered. Python and TypeScript have no breakers.

**Test.** `TestBugManySlowFailuresAreNeverTold`.

**Cost.** Failing handlers are run at the window's pace, and not at the breaker's. It is still slow, since a host keeps 256 failures. On simulated nodes, all of 300
calls had ended after 33 s (150 s before), all of 1,500 after 7 minutes, and all of 5,000 after 21.
