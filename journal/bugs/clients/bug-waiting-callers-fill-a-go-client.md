# Callers who wait for stuck actors fill a Go client

`waiting_callers_fill_a_go_client`. **Fixed where each message has a caller of its own, and open for one goroutine that passes all to `Go`.** It is what [the fix for callers who have left](bug-stuck-actors-stop-a-go-client.md) could not reach, and gives no wrong answer.

**Who found it.** A test.

**How it shows.** Thousands of actors answer 503, and the calls to them have no time limit. At three times `MaxPendingBytes` the client takes no message for a sound actor either.

**The cause.** An actor is known to be stuck only once it has been tried, and by then the client has taken the message.

**The fix for `Send`,** and so for `Ask`. Its caller holds the message whether it waits inside the client or to be let in, so to keep others out saved no memory. Such a message no longer counts towards that limit once its host has said that the actor is stuck.
It counts again when its caller leaves, and is then dropped as before.

**Cost.** If many such callers leave together, the client holds what they held until each message has been tried again, some 8 s later if its host is in reach.

**The fix for `Go`.** Once much is stuck and less than an eighth of `MaxPendingBytes` is left under the limit, `Go` sends its message and blocks as `Send` does, until the answer comes or there is room to keep it.
So the last of the room serves to try messages, and a sound actor's gets through. The limit is unchanged.

**Its cost.** By default `Go` begins to block at 184 MiB, where it was 192. From there on a goroutine gets one message through in a round trip, where it got none.

**What has no fix.** Let one goroutine pass `Go` messages for ever more stuck actors, with no time limit, and then one for a sound actor. The cluster will not take the stuck ones, and the client's memory has a bound.
So at some message `Go` must either block, and never see the sound one, or give that message up. We prefer the wait: an error would lose the message of every caller who only logs errors.

**Tests.** `TestBugWaitingCallersFillAGoClient`, `TestBugWaitingCallersOfGoFillAClient` and `TestCallersThatGoHoldsAreLetGo`. `TestBugOneCallerOfGoFillsAClient` is expected to fail.
