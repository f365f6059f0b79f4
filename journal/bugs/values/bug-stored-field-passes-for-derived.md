# A stored field passed for a derived one

**Who found it.** One of our testers.

**How it showed.** A total that a marshaler had worked out became a real field of a plain struct. An old host wrote its own total over it.

**The cause.** Only a writer with an unmarshaler marked its members as kept.

**The fix.** A member for which the [stamp](../../decisions/stamps-on-stored-values.md) has a field is never taken for derived.

**Test.** `TestBugStoredFieldPassesForDerived`.

**Cost.** That of the stamps.

**What is left.** A value that was saved before cluster version 7 [has no stamp](bug-unstamped-value-is-misread.md).
