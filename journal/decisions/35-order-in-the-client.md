# Order in the client

**Problem.** A client's messages to one actor must be applied in order, without waiting a round trip for each. The
plan was simple: each message names, in `after`, the unanswered one before it.

**The wrong guess: that a chain of `after` orders the whole chain.** It does not once an id repeats. Take Z, A, B,
where A is a duplicate of something sent yesterday. B waits for A's id, which the host has known all along, so B is
applied while Z is still being retried. Duplicates are the very thing that this system is for. We saw it while writing
down the client's invariants. With the plain chain put back, the randomised order test failed on 19 of its 20 seeds.

| Option | One actor, 2 ms round trip, virtual time | |
| --- | --- | --- |
| Name a message only when nothing is unanswered before it | 994/s | Right for any ids. |
| Chain freely (measured with 256 in flight) | 104,000/s | Right only if the ids are new, or repeat as a replay does. |
| Remember the ids that this client has sent | not built | Blind to other processes, and to its own last life. |
| Store a mark of the sending with each id, for `after` to match | not built | Right and fast, but costs bytes in every id record, and a stall behind every duplicate. |

**Choice.** The first is the default, since a default must not cost a right answer, and 994/s is five times what the
busiest actor of our target takes. The second is `InOrderNew`, which is the caller's word, and is automatic when the client
draws the id. Different actors never wait for each other under either. If hot actors with ids from outside become common,
the mark is the thing to build. They did, and [352](352-chains-in-the-default-order.md) needed no mark.

**A cancelled context.** The natural thing is to forget the message. But a paused node may hold a copy, and apply it
after its successors when it wakes. A test does that, and with forgetting it sees `b, a`. So the caller is released with
`ErrUnknown`, and the client keeps sending until it knows. Only a message that is certainly not applied is withdrawn.

**A handler that keeps failing** would block its actor's line for good, since the code invites a retry. After three
failures the client gives the error to the caller, and the line closes up. That was wrong if an earlier attempt is in
doubt: see [98](98-a-message-in-doubt.md).
