# Callers behind a stuck message fill a Go client

`callers_behind_a_stuck_message_fill_a_go_client`. **Fixed.** [The fix for waiting callers](bug-waiting-callers-fill-a-go-client.md) had missed it. It gave no wrong answer.

**Who found it.** One of our testers.

**How it showed.** After a rollback, 1,200 stuck actors each got ten messages at once, each from its own goroutine and with no time limit. The client then took no message for a sound actor, by `Send` or by `Go`.

**The cause.** A message whose caller blocks stopped counting towards the limit only when its own attempt was told that the actor is stuck. Those behind the first two in a line are never tried, so they used up the room.

**The attempt.** When the head of a line was told so, that counted for every message in the line whose caller blocks. The test passed, but a line could then hold any number of messages.
A tester showed that those which are sent while the nodes are silent stay in doubt when their callers time out, and count again (`lent_messages_in_doubt_stop_a_go_client`).
The client kept nine times its limit with no caller left, and took no message for a sound actor. That harms callers that set a time limit, which is the way out of this bug. It was undone.

**The fix** is that attempt, with one more rule: a message that does not count is sent only as the head of its line. So each line can bring just one of them into doubt at a time.

Python and TypeScript have no such limit, so nothing of theirs can fill.

**Test.** `TestBugCallersBehindAStuckMessageFillAGoClient` and `TestMessagesThatTakeNoRoomAreSentOneAtATime`.
