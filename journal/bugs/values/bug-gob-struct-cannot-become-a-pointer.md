# In a binary state, a struct cannot become a pointer

**Who found it.** One of our testers.

**How it showed.** In a state that is stored by gob, a release turned a UUID into a pointer to one. gob reads that, and an `int` may become a `*int`. But the turn got 500. Nothing is lost.

**The cause.** A field's digest counts a pointer to a struct or an array as a value of its own, so that nil is told from zero. The stored digest therefore differs from the reader's.

**The fix.** The reader also tries its digest without the pointers. A stored nil has that digest too, so there must be proof that the writer had none:
the digests of fields within the struct, which a nil has not, or a gob that is written again with as many bytes of values.
For the way back it tries the digest with a pointer to each struct, which matches only if none was nil. That needs the same gob too: without that check the generator found a pointer to zero that came back as nil (seed 236459). The format is unchanged.

**Tests.** `TestBugGobStructCannotBecomeAPointer` and `TestNilInABinaryStateDoesNotPassForAStructThatGainedAPointer`, in `internal/schema`.

**Cost.** One more multiplication for each struct in a digest, and one more encoding when an array has gained a pointer.

**Still refused, in doubt.** An array that gains a pointer, or anything that loses one, if the form is no gob or grows in the same release. And the way back for an `int` that became a `*int`, once a zero has been saved as nil:
a binary state has no list of former zeros, and one without a stamp does not say whether it had a nil. Both fail or wait with advice, and lose nothing.
