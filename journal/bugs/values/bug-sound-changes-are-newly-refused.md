# A sound change was refused, since a fix for a loss

**Who found it.** One of our testers, with [a second case](bug-gob-cannot-lose-a-cache-and-gain-an-array.md) and [a third](bug-enum-cannot-stop-writing-its-zero.md).

**How it showed.** A type began to store an unexported field that it always had, with a default for older values. Actors got 503 until the program was changed. Nothing was lost.

**The cause.** It looked just like [a new default for an omitted zero](bug-new-default-replaces-a-stored-zero.md): the stamp did not say that the field held the default.

**The fix.** None: it is **open**. Give the field a new name in Go. No fix exists for stored values, whose bytes are those of one that would be misread, as `TestStampsDoNotTellADefaultFromAZero` shows.

**Tried, and undone.** The stamp had a digest of the values of each field that a `MarshalJSON` may leave out, and a default was accepted if the field was then read with that digest. That served the plain case.
But its walk [followed back pointers](bug-held-sums-follow-back-pointers.md), and then it [lost data](bug-held-sum-vouches-for-a-stored-zero.md), which is worse than a refusal. A sound one would have to say which places held a zero, for every place that a marshaler can reach.

**Test.** `TestBugSoundChangesAreNewlyRefused` and `TestBugDefaultOfATimeIsRefused` are expected to fail.

**Cost.** None.
