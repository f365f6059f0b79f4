# Callers behind a stuck message fill a Go client

`callers_behind_a_stuck_message_fill_a_go_client`. **Fixed.** [The fix for waiting callers](bug-waiting-callers-fill-a-go-client.md) had missed it. It gave no wrong answer.

**Who found it.** One of our testers.

**How it showed.** After a rollback, 1,200 stuck actors each got ten messages at once, each from its own goroutine and with no time limit. The client then took no message for a sound actor, by `Send` or by `Go`.

**The cause.** A message whose caller blocks stopped counting towards the limit only when its own attempt was told that the actor is stuck. Those behind the first two in a line are never tried, so they used up the room.

**The fix.** When the head of a line is told so, that counts for every message in the line whose caller blocks. Python and TypeScript have no such limit, so nothing of theirs can fill.

**Cost.** A walk of the line for each such answer.

**Test.** `TestBugCallersBehindAStuckMessageFillAGoClient`.
