# A message in doubt, whose retry is rejected

**Problem.** A client sends A, and a paused node keeps it unread. The retry goes to another node, and gets 401 because the token
has just been revoked. The Go client took A out of its actor's line, and sent B. Then the paused node woke, and applied A after B.

The 401 was one case of many. We scripted a lost attempt followed by each answer that ends a call:

| The retry gets | Go | Python | TypeScript |
| --- | --- | --- | --- |
| 401 | dropped A | kept it | kept it |
| 500, three times | dropped A | dropped A | dropped A |
| 400, 403, 404 | dropped A | dropped A | the same code as for 500 |

On a three-node cluster in virtual time, with a handler that panics for a while, the Go client's turns were B and then A.

**The wrong guess** was that a rejection is "hopeless": that what one attempt was told, any copy would be told. But the delayed copy
meets a later world. The token may be valid on that node, the program may be newer, and B itself may have changed the state that made
the handler fail. Only an answer that rests on a saved turn (200, `refused`, `id_reused`) speaks for every copy. The router already knew this
of its own retries (`speaksOfOneTry`), and [the API's page](../../docs/http-api.md#errors) says it to anyone who writes a client.

**Why the tests missed it.** `TestRejectionAfterAnUnknownAttemptStaysUnknown` made this very sequence, and looked only at the error. In the
randomised order test a message is either rejected at every attempt or at none.

**Options.** The hard case is a message whose handler hangs, or kills its host. It is always in doubt, and then gets 500 for ever.
These differ in what they promise and not in a figure, so only the chosen one was built.

| Option | Order | The actor's later messages |
| --- | --- | --- |
| Drop it, as before | Can break, and nobody is told. | Go on. |
| Retry it in the background, as after a cancelled context | Holds. | Wait for good, while a bad handler is run twice a second. |
| Have the cluster save a refusal for its id | Holds. | Go on. But the id is spent: a fee cannot be sent again once its handler is mended. And it needs a token that works. |
| Have the cluster void that call's attempts, and leave the id free | Holds. | Go on. It takes a nonce on every send and a new kind of row. |
| **Keep it, and fail those behind it** | Holds. | Fail at once with an error that names it, until it is settled or the caller forgets it. |

**Choice.** The last, in all three clients. The message's own caller gets the rejection, marked as unknown. Nothing more is sent until the
actor's next message, which has the one in doubt tried first. So a new token or a mended handler frees the line unaided. If it is rejected
again, the newer message fails with `BlockedError` (`Blocked` in Python and TypeScript), and `Forget` is the way on: it gives up that one
message's order, and the caller has said so.

**The cost.** One message that hangs stops that client's sends to that actor until its program acts. If that proves common, voiding
the attempts is the thing to build.

**Found on the way.** In Go, sending a message in doubt again, and having that call's context end first, gave a plain "deadline exceeded",
which means "not applied". It now gives `ErrUnknown` while the first is at the head of its line.
