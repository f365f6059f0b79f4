# An empty shape made its check panic

`empty_shape_panics`. It came with [stamps](../../decisions/stamps-on-stored-values.md), and was in no release.

**Who found it.** A test: the fuzzer of stamps.

**How it showed.** `schema.Covers` panicked for a shape of no bytes. We know of no way for a node to pass it one.

**The cause.** No bytes mean that the writer is unknown, and it went on as if it had a shape.

**The fix.** An unknown writer is not covered, so `End` would read such items before it deleted them.

**Test.** `FuzzStamp`, whose input is kept in `internal/schema/testdata/`.

**Cost.** None.
