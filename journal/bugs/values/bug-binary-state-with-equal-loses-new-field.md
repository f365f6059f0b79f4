# A binary state with `Equal` lost a new field

**Who found it.** One of our testers.

**How it showed.** A release added a field to such a state. An old host saved it without that.

**The cause.** Such a state has no digests, since its `Equal` may ignore what its form does not keep.

**The fix.** The [stamp](../../decisions/stamps-on-stored-values.md) lists its fields that are not empty once it has been read back. A reader whose type lacks one waits. An unexported one may be renamed.

**Test.** `TestBugBinaryStateWithEqualLosesNewField`.

**Cost.** That of the stamps.

**What is left.** A value that was saved before cluster version 7 [has no stamp](bug-unstamped-value-is-misread.md). The values in such a state still have no digests, as the documents say.
