# An encrypted part hid a new field

**Who found it.** A test, written to attack [the fix of a like bug](bug-clock-member-hides-list-field.md).

**How it showed.** A struct wrote itself as a text with a fresh salt. A release added a field to it, and an earlier one read it and dropped that.

**The cause.** What is written differently each time cannot be compared with what was stored, and was excused.

**The fix.** It is excused only if the reader has a place for each field that the writer's [stamp](../../decisions/stamps-on-stored-values.md) shows there. Otherwise the value waits.

**Test.** `TestBugEncryptedPartHidesNewField`.

**Cost.** Such a value waits on an old host even if the new field is empty.

**What is left.** A value that was saved before cluster version 7 [has no stamp](bug-unstamped-value-is-misread.md).
