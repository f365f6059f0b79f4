# A look that hung delayed a rebooted cluster's first cut by 20 s

**Who found it.** A test.

**How it showed.** All nodes lost power, and then the bucket was silent for a moment. There was no cut for 45 s after it was back.

**The cause.** By the log's times: the recorder's look for the newest record hung for all of its 20 s, and only then began the 25 s for which [such a cluster yields](../../decisions/622-the-archive-is-a-witness.md) after an outage.

**The fix.** A cluster that has yet to write gives a look 5 s, and more only while looks keep failing.

**Test.** `TestArchivesUnderFaults/1`.

**Cost.** None. After an outage of 30 s or more a look gets 20 s again, so the two waits can still add up.
