# A first reply is read by a later numbering

**Who found it.** An independent tester, on real processes. It was `first_reply_is_read_by_a_later_numbering`, and 79a1140c has it too.

**How it shows.** A turn replies `booked`, which is its enum's 0 under `omitempty`. A deploy puts `draft` first. A client with the new types repeats the `Ask`, and gets `draft` with no error.
One with the earlier types gets `ErrBadReply`, though it would have read that reply rightly.

**The cause.** The repeat gets the first reply's JSON, `{}`. The client [checks that](bug-renumbered-enum-changes-a-clients-message.md) against the outline of the present host, and not of the release that wrote it.
For the same reason an older client may get `ErrBadReply` for a first reply that omits a field which has since moved.

**What was tried.** Nothing. The answer would have to say which name the first reply left out. To refuse each repeat that omits an enum would fail sound redeliveries with no deploy.

**Ended.** [The gate refuses such a release](../../decisions/332-what-clients-omit.md): `TestReleaseThatChangesWhatClientsOmitIsRefused`.
