# An old host dropped an explicit null

**Who found it.** One of our testers.

**How it showed.** New mail had an optional field in which null meant "clear it". Old hosts applied it without the field.

**The cause.** An unknown null was taken to have no value to lose.

**The fix.** That is now so only if the [stamp](../../decisions/stamps-on-stored-values.md) shows it to be the nil of a plain pointer, slice or map. Otherwise the reader waits (rule 2).

**Test.** `TestBugOldHostDropsExplicitNull`.

**Cost.** That of the stamps.

**What is left.** A value that was saved before cluster version 7 [has no stamp](bug-unstamped-value-is-misread.md).
