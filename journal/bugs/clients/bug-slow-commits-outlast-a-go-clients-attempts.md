# Slow commits outlast a Go client's attempts

`slow_commits_outlast_a_go_clients_attempts`. **Open.** It gives no wrong answer.

**How it shows.** One node of three is down, and another's disk takes 1.3 s for a sync. A Go client that is offered 2,000 events a second gets 400 to 1,600 through, on idle nodes.

**The cause.** An attempt gives the node 1 s, and more only once a first attempt has succeeded slowly. Here each gets 503, and only its retry finds it applied.

**What we tried.**

- More time once most of a batch proves to have been applied by earlier attempts. But the shard's breaker is open by then, and its trials are of four messages, mostly untried ones.
- More time once a whole batch of retries has timed out. That passes the test. But a node with bad links gives the same answers, and the wait behind one rose to 5.8 s, which failed its test.

The node knows how long its commits take, and should say so in its 503.

**Test.** `TestBugSlowCommitsOutlastAGoClientsAttempts`, which is expected to fail. Its stand-in is harsher than a node: it applies nothing in an attempt that is too short.
