# One parked message held its handler to one call a second

`one_parked_message_throttles_its_handler`. Fixed for a goroutine that the call starts. It came with [rehearsals](bug-sandbox-refusal-is-final.md), and was in no release.

**Who found it.** One of our testers.

**How it showed.** A handler starts a goroutine, which panics on some messages. One of those was parked. Of 100 sound messages to another actor, 18 were applied in 30 s, and a client's send took 11 s.

**The cause.** A sandbox could not tell whether a call had left anything running. So a crash after the call's return was held against the whole handler: its calls were held for 10 s, and for an hour each rehearsal
slept a second in case of another, while its actor waited. Each retry of the parked message began both anew.

**The fix.** The sandbox finds out (`internal/sandbox/offspring.go`). It labels the call's goroutine, Go hands the label down, and the call ends there when no goroutine has the label, or after a second.
A crash before that is the call's own, like any other: the message is parked, and nothing is held. A sound call waits only as long as its goroutines run.

**Test.** `TestBugOneParkedMessageThrottlesItsHandler`.

**Cost.** A rehearsal of code that has crashed, or whose call met two deaths, takes a goroutine profile, which calls share. If its goroutines are slow, its actor waits for them, up to a second.

**What is left.** `parked_late_crash_throttles_its_handler`. The label does not reach the function of a `time.AfterFunc`, nor a goroutine that was there before and is handed work. A crash on those is dealt with as before, until the message is skipped or mended.
Rehearsing only a sample, or no longer waiting after some time, would let each further bad message kill a node. `TestBugParkedLateCrashThrottlesItsHandler` is expected to fail.
