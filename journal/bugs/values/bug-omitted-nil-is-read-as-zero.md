# An omitted nil was read as zero

**Who found it.** One of our testers.

**How it showed.** `*int64` with `omitempty` became `int64`, and no limit became a limit of 0.

**The cause.** An absent member was taken for a field that had been added since.

**The fix.** The [stamp](../../decisions/stamps-on-stored-values.md) says that it was a pointer, and a reader that has none there waits (rule 3). A binary state lists its nil pointers.

**Test.** `TestBugOmittedNilIsReadAsZero`.

**Cost.** That of the stamps.

**What is left.** A value that was saved before cluster version 7 [has no stamp](bug-unstamped-value-is-misread.md). Nor is a nil seen that only a marshaler leaves out, if that also writes members which are named after no field.
