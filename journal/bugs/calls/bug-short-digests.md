# Two messages whose hashes began alike were taken for one

`short_digests`: a body, and a parked message, were known by 64 bits of SHA-256 ([101](../../decisions/101-a-search-by-the-front-door.md)).

**How it showed.** A search for collisions on four cores found two bodies in 21 s, and two timers' names in 85 s. The second body, under the
first one's id, got 200 and `duplicate` where it was owed 409, and was never applied. Of the two timers, once both were parked, one was never listed and never fired.

**Fix.** Both hashes have 128 bits, so such a search takes 2^64 tries, and can still harm only the searcher's own messages. A receipt keeps the second half in a new field.
A parked message's id has 32 digits, of which the old id is the first 16. A row under an old name is found by either id, after a check that it holds that very message.

**What stays.** A receipt that an earlier version wrote has only its 64 bits, and is judged by those: the body that would give the rest may have expired. That is [an open bug](../erasure/bug-old-receipt-knows-64-bits.md).

**Tests.** `TestBugShortDigestsOfBodies` and `TestBugShortDigestsOfParkedMessages` have those pairs. `TestGoldenFolders` repeats an old id and retries an old parked message.

**Cost.** Nine bytes in each id's row. Parking a message, or ending a parked one, reads its row once more. No more hashing is done.

**Not taken.** 64 bits with a secret salt would save those bytes, but the answer would then rest on the quality and secrecy of a node's random numbers.

**Attacked.** An independent reviewer found that each test fails with its hash cut short. The quarantine still knows a call by 64 bits of a fast hash.
