# An old host erased an explicit zero

**Who found it.** One of our testers.

**How it showed.** `Limit int64` with `omitempty` became a pointer. An old host read a limit of 0 and left it out, which the new release read as no limit.

**The cause.** Nothing said that the writer told zero from absent.

**The fix.** The [stamp](../../decisions/stamps-on-stored-values.md) does, and a reader that would omit that zero waits (rule 4).

**Test.** `TestBugOldHostErasesExplicitZero`.

**Cost.** That of the stamps.

**What is left.** A value that was saved before cluster version 7 [has no stamp](bug-unstamped-value-is-misread.md).
