# A struct that reads as zero was refused beneath JSON methods

**Who found it.** A test: the [generated pairs of releases](../../decisions/pairs-of-releases.md).

**How it showed.** Beneath JSON methods, a field tagged `omitzero` is a struct whose only content is an empty slice under `omitempty`. The turn that saved it failed with "has no field for the stored" (seed 2985), though an empty slice may come back as nil. A stored zero was refused likewise once a marshaler's second struct had gained `omitzero` for it (2267), or once its only pointer was `Dropped` (24506).

**The cause.** The struct is written, is read back as zero, and so is left out when the check writes it again. That looks like a member that the type has dropped.

**The fix.** If a value comes back equal and is then written otherwise, the save stores that second JSON. It does so only where it used to fail, so no key changes, and any release can read it.
A reader accepts a member that it reads and leaves out, if a field takes all of it for zero and the stamp shows no lost pointer, whatever the member is called.

That check had a hole of its own: a renamed optional's `null` inside such a struct was dropped (21364). The stamp's rules are now held against the struct too.

**Test.** `TestBugZeroStructIsRefused`, in `test/pairs` and in `internal/schema`, and the others in its file there.

**Cost.** One more round trip, for a save that used to fail.

**Two more,** from later seeds, are in `TestPairsThatOnceFailed`. The struct was judged without its writer's shape, so one within it that had also become zero was refused (208371).
And a decimal's own fields counted as lost when it became a number (217494).
A third (240167): a struct with methods was taken for an optional, though its reader has each of its fields, so that none can be a flag.
