# An old host read a renamed field that was null as zero

**Who found it.** The outside tester, as finding 1. It was reproduced at 379c13b, on real processes.

**How it showed.** Mail `SetLimit{Cents int64}` became `SetLimit{Max *int64}`, with a `Convert`. Old hosts applied `{"Max":null}`, "no limit", as a limit of 0.

**The cause.** An unknown member that was null counted for nothing, not even as the sign of a rename.

**The fix.** It does now: an object that has an unknown null, and lacks a field that the type always writes, fails as a rename. The same holds behind a marshaler.

**Test.** `TestBugNullRenameReadsAsZero`.

**Cost.** A release that removes a field which is null, and adds another, must declare the first `actor.Dropped`.

**What is left.** If the old field is `omitempty`, only a [stamp](../../decisions/stamps-on-stored-values.md) shows the rename (`TestRenameIsSeenThoughBothFieldsAreOmitted`).
