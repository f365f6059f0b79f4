# A Go client said "not applied" of a single send that `net/http` had repeated

`go_single_send_is_resent_unseen`. It came of [the fix for a proxy's refusals](bug-proxy-refusal-sticks-in-a-go-client.md).

**Who found it.** One of our testers.

**How it showed.** Behind a proxy that allowed no batches, a message's handler failed once. The next attempt was applied, and the proxy died with the answer. `Send` ended without `ErrUnknown`.

**The cause.** `net/http` repeats a `POST` with an `Idempotency-Key` if a kept connection breaks, and reports only the last try. That could not connect, so the attempt counted as never sent.

**The fix.** Such a request has no `GetBody`, so it cannot be repeated. The command sends through this client. Python and Node repeat no `POST`, and the example's calls to a service keep no connection.

**Test.** `TestBugGoSingleSendIsResentUnseen`. The tester's script holds. For Python and TypeScript, "a send that is lost with a kept connection is not repeated unseen".

**Cost.** A single send that meets a closed connection is in doubt, even if none of it was written.
