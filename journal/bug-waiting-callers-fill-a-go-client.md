# Callers who wait for stuck actors fill a Go client

`waiting_callers_fill_a_go_client`. **Open.** It is what [the fix for callers who have left](bug-stuck-actors-stop-a-go-client.md) cannot reach, and gives no wrong answer.

**Who found it.** A test.

**How it shows.** Thousands of actors answer 503, and the calls to them have no time limit. At three times `MaxPendingBytes` the client takes no message for a sound actor either.

**The cause.** An actor is known to be stuck only once it has been tried, and by then `Go` has taken the message.

**Why there is no fix.** Each message to a new actor may be one more that is stuck. So a client with bounded memory must in the end refuse new messages, or drop one that it has taken.
A caller of `Go` may pass no function for the answer, and would never learn of the drop. We prefer the wait to that loss. A quota for small messages would only put it off.

**Test.** `TestBugWaitingCallersFillAGoClient`, expected to fail.
