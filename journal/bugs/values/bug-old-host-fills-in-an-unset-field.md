# An old host filled in a field that was not set

**Who found it.** One of our testers.

**How it showed.** A time became a string with `omitempty`. An old host read the omitted text, and wrote the zero time.

**The cause.** An absent member was taken for a field that had been added since.

**The fix.** The [stamp](../../decisions/stamps-on-stored-values.md) gives its kind, and a reader that would write another zero there waits (rule 5).

**Test.** `TestBugOldHostFillsInAnUnsetField`.

**Cost.** That of the stamps.

**What is left.** A value that was saved before cluster version 7 [has no stamp](bug-unstamped-value-is-misread.md).
