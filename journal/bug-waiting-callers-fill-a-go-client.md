# Callers who wait for stuck actors fill a Go client

`waiting_callers_fill_a_go_client`. **Fixed for `Send`, and open for `Go`.** It is what [the fix for callers who have left](bug-stuck-actors-stop-a-go-client.md) could not reach, and gives no wrong answer.

**Who found it.** A test.

**How it shows.** Thousands of actors answer 503, and the calls to them have no time limit. At three times `MaxPendingBytes` the client takes no message for a sound actor either.

**The cause.** An actor is known to be stuck only once it has been tried, and by then the client has taken the message.

**The fix for `Send`,** and so for `Ask`. Its caller holds the message whether it waits inside the client or to be let in, so to keep others out saved no memory. Such a message no longer counts towards that limit once its host has said that the actor is stuck.
It counts again when its caller leaves, and is then dropped as before.

**Cost.** If many such callers leave together, the client holds what they held until each message has been tried again, some 8 s later if its host is in reach.

**Why `Go` has no fix.** Let a caller pass `Go` messages for ever more stuck actors, with no time limit and no function for the answer, and one for a sound actor now and then. The client cannot tell the two apart before it has taken them.
It may not drop one that it has taken, since nobody would learn of the loss, and the cluster will not take it. So either its memory has no bound, or at some time it takes no more, and the next may be the sound one. We prefer that wait.
To fail the messages that do have such a function would trade a delay for the loss of every one whose caller only logs errors.

**Tests.** `TestBugWaitingCallersFillAGoClient`, and `TestBugWaitingCallersOfGoFillAClient`, which is expected to fail.
