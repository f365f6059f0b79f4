# A message whose handler hung blocked its client's sends to that actor

`hung_message_blocks_its_sender`

**How it showed.** A handler hung on one message. Its first attempt timed out, and the retries got 500. From then on every message of that client to that actor failed as blocked, until its program called `Forget`.

**The cause.** [A rejection speaks of one attempt](../../decisions/98-a-message-in-doubt.md). The first might lie in a paused node and land after its successors, and nothing told such a copy from a message that is sent anew.

**The fix.** All three clients number their requests, in `Keelhaul-Attempt`. A retry of a message in doubt adds `settle`. If its handler fails, the host commits a row that bars that client's copies of that id up to
that number (`internal/journal/barred.go`), and only then answers 500 with `"settled": true`. The message is now certainly not applied, so it leaves its line. Its id is not spent: a later request has a higher number.

The Python and TypeScript clients may post a batch after one of its senders has left. So a batch has a number from before its sends joined it, and a retry that is to settle goes alone.

**Tests.** `TestBugHungMessageBlocksItsSender`, and one in each of the smaller clients.

**Cost.** A header on each request, and three fields in a send between nodes. A new message asks the filters for one more name, which is a read where they do not know. A failure that settles takes a commit, and leaves a row that is kept for the actor's life. The time is not measured.

**What is left.** A message in doubt that is rejected before it reaches a handler, with 400, 401, 403 or 404, still blocks its line until the cause is mended or it is forgotten. A caller who may not send must not write a bar.

**Attacked.** An independent reviewer found no way to a false "applied" or "not applied". A bar is set only after the id was looked for, is never lowered, is no receipt, makes no actor, and stops
no other sender, id or caller without the header (`TestABarStopsNothingElse`). Nodes that would drop the header speak another wire version, and cannot join. There is one row for each client and failed id.
It stays for good even with `ForgetID`, since a copy may be delayed for any time. A forked Python process with the pid of an ancestor took that one's name, and its bars; it now draws its own.
