# To take `omitzero` off an optional stopped its actor

**Who found it.** One of our testers, in the work on [stamps](../../decisions/stamps-on-stored-values.md), before that was released.

**How it showed.** A field had an optional type, such as `null.String` or `pgtype.Text`. A release without the tag `omitzero` got 503 for every value in which one with the tag had left it unset. So a release that added the tag could not be rolled back.

**The cause.** The stamp lists the field as unset, and the reader must have a way to keep it so. But a type was only tried for being an optional where its field could be omitted.

**The fix.** Before it refuses, the reader tries its zero. If that is written as `null`, and `null` is read as zero, nothing is lost. A type for which `null` means "clear this" still needs its tag.

**Test.** `TestBugOmitzeroOnAnOptionalStopsItsActor`, in `internal/schema`.

**Cost.** One trip of a zero through JSON, where the read used to fail.
