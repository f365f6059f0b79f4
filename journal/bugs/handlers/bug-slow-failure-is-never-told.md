# A handler that failed slowly hung its sender

`slow_failure_is_never_told`. A handler panicked after 1.2 s. The Go client has each attempt answered within 1 s, so it only ever saw 503,
never counted a failure, and had the handler run for ever. Python and TypeScript did the same from 1.3 s on, until their time-out.

**Cause.** A turn that ends too late for its caller leaves a receipt, which the next attempt finds. A failure left nothing.

**Fix.** The host keeps a failure whose run left the caller less time than it took, and gives it once to the next attempt with that id and
body, in place of a run (`host/untold.go`). That attempt is not applied, so its 500 is true. It is confirmed by a majority like any other. The
clients count it as before: the caller gets `handler_failed` with "unknown", and later messages are told that they are blocked.

**Test.** `TestBugSlowFailureIsNeverTold`.

**Cost.** A host keeps up to 256 failures, for a minute each, outside any budget. A retry may get one stale 500 after the cause is mended. A reading of the clock for each client's turn, not measured.

**Not done.** Longer attempts in the clients. They cannot know `--turn-timeout`, a long attempt holds up the others in its batch and the
notice of a paused node, and plain HTTP callers would gain nothing.

**Attacked.** Five attempts with one id at once got one stale 500, one turn and its duplicates: a receipt is looked for first. Handlers of 0.7 to 5 s were all told. [Many at once](bug-many-slow-failures-are-never-told.md) were not, which is now fixed.
