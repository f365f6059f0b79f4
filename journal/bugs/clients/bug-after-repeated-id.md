# A message overtook an earlier one, if the one between them was a redelivery

`after_repeated_id`: "loaded" (Z), a fee (A) and "delivered" (B) were sent, each after the one before. The fee repeated an old one. "delivered" was applied
first, and the shipment ended as "loaded".

**Cause.** B waited only for A's id, which the actor had had all along ([35](../../decisions/35-order-in-the-client.md)).

## The fix

1. **`Keelhaul-After` names up to 64 ids**, one to a header line, or as a list in a batch. Ids may have commas, so a line is never split. A proxy that joins the lines makes an id that nobody has sent, and the answer is 425.
2. **A gateway follows the chains of a batch** (`internal/gateway/chain.go`). A send goes to its host with the number of its predecessor's request. If that request took the predecessor's turn, all
   ahead of it have had theirs. If another did, the host says so, and the gateway hands the send on again with the ids ahead.
3. **A repeat leaves a link at its host** (`internal/host/links.go`), if what it comes after is missing. It is answered at once, and for the length of its time-out whatever names it waits for those too.
   In A, B, C, A such a link would have B wait for its own successor, so the host looks for that circle and breaks it.

The first two hold through any fault, since each attempt carries all that it needs. The third is in one host's memory, and helps senders that name one id.

**What no host can do.** Let B, naming only A, arrive in a request of its own before Z and before the repeat. The host has then seen exactly what it sees when a sender sends A, gets its 200 and
sends B after A, and that B must be applied. So the sender has to say more, which is what the first form is for.

**The Go client** sends a message behind one that may be a repeat only when nothing unanswered is ahead of that, so it could not meet this. With `InOrderNew` its caller
says that there are no such repeats. If there are, the second and third now apply. The Python and TypeScript clients do not pipeline.

**Tests.** `TestBugAfterRepeatedID` in `test/memcluster` and in `test/misuse`, and those in `test/misuse/chains_test.go`.

## Cost

Not measured. A chain without repeats takes no more round trips or reads than it did. A new message behind a repeat in its batch takes one more trip to its host, and a read for each id
that it then names, up to 1,064. A repeat reads its predecessors' ids. A link takes about 600 bytes of its caller's memory, and a repeat gets 429 if there is no room for it.
If the repeat's predecessor never comes, what names the repeat gets 425 until the link ends. A send between nodes has two new fields.

## Not taken

- Naming the whole chain in each send of a batch takes half a million ids for a thousand sends.
- Holding the repeat's answer until Z comes does not stop B, which looks only for A's id.
- A link on the disk would block A's successors for good if Z were given up.

**Attacked.** An independent reviewer sent 36,000 random chains with repeats, in batches that raced each other, and 200 whose host was killed meanwhile. That found [two faults in a batch](bug-batch-with-an-id-twice.md),
and reading found [one at the host](../recovery/bug-waiting-copy-is-overtaken.md); they are fixed. What a host cannot do is [an open bug](bug-successor-of-repeat-overtakes.md).
The recorded run with real nodes that had shown the bug (`-seed 31 -odd`) has no violation now.
