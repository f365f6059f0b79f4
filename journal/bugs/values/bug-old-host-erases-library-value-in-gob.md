# An old host erased a library's value in a gob state

**Who found it.** One of our testers.

**How it showed.** A release added a `big.Int`. An old host saved the state without it.

**The cause.** A digest leaves out other packages' unexported fields, so the field seemed to be empty.

**The fix.** The [stamp](../../decisions/stamps-on-stored-values.md) lists the fields that hold something which no digest covers. A reader whose type lacks one waits.

**Test.** `TestBugOldHostErasesLibraryValueInGob`.

**Cost.** That of the stamps.

**What is left.** A value that was saved before cluster version 7 [has no stamp](bug-unstamped-value-is-misread.md).
