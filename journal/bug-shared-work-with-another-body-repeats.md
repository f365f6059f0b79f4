# Work that came again under another root, and with another body, was applied twice

`shared_work_with_another_body_repeats`.

**Who found it.** A review.

**How it showed.** The second of two messages mails what both have gathered. After a recovery they were sent in the other order, and the mail was applied again.

**The cause.** Mail was parked only if it resembled a listed piece. But a repeat need share nothing with that: not its root, body, sender, receiver or shard. Only the program knows it from news.

**The fix.** While any list has a piece that is neither struck off nor released, all mail of recovered shards is parked. An equal repeat is still dropped, and the last of those lets the rest through without an operator.
Each slice with such pieces lists one more root, so the other shards learn of it as they do of all roots, and a release outlasts splits, restores and recoveries.

**Test.** `TestBugSharedWorkWithAnotherBodyRepeats`, whose 20 cases all failed without the fix, and `TestNewsPassesOnceTheListIsReleasedOrStruckOff`.

**Tests that changed.** Five tests and the audit's plan `recover` required news to pass before a release. No system can do that and hold back every repeat, since the two look the same.
Their operators now release the mail, as the page has always told them to, and the five assert what they did. The audit's limit of 15 s for mail stands, and includes the release.
Its check `parked` now allows a recovered shard's mail to be listed as in doubt, for 15 s after the recovery.

**Cost.** After a recovery that has forgotten mail, the recovered shards' mail waits for an operator, as calls do, and their questions may time out. It needs cluster version 12 when the list is made.

**A failed attempt.** Parking only the listed routes had most of that cost, and missed a repeat that goes to another actor. It was undone.
