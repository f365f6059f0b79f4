# The digests of omitted fields followed pointers back

**Who found it.** One of our testers, in [a fix](bug-sound-changes-are-newly-refused.md) that had not been released.

**How it showed.** A manifest had 5,000 parcels in an unexported list, and each pointed back at it. From cluster version 9 its save overran the turn's time.

**The cause.** Only a depth ended the sum of a field, so each parcel summed up the whole list again.

**The fix.** Only fields of a bounded size have such a digest, and the walk to them follows each pointer, list and map once.

**Test.** `TestBugHeldSumsFollowBackPointers`.

**Cost.** A default for a list, or for a pointer to a struct, waits as it did in version 8.

Those sums have since been [taken out](bug-held-sum-vouches-for-a-stored-zero.md), and this test with them.
