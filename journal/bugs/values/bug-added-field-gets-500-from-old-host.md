# An old host said 500 for an added field

**Who found it.** One of our testers.

**How it showed.** It did for a gob state, and for a JSON state in which another field had become `actor.Dropped`. The documents promise 503.

**The cause.** The first error was not marked as one that an upgrade may end. The second looked like a rename: one member unknown, and one missing.

**The fix.** The first is marked. The [stamp](../../decisions/stamps-on-stored-values.md) shows that the missing field was dropped, and only the shapes now decide what is a rename (rule 1).

**Test.** `TestBugAddedFieldGets500FromOldHost`, `TestBugRawMessageHidesBinaryField`.

**Cost.** That of the stamps.

**What is left.** A value that was saved before cluster version 7 [has no stamp](bug-unstamped-value-is-misread.md).
