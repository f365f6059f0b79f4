# A struct that reads as zero is refused beneath JSON methods

**Who found it.** A test: the [generated pairs of releases](pairs-of-releases.md).

**How it showed.** Beneath JSON methods, a field tagged `omitzero` is a struct whose only content is an empty slice under `omitempty`. The turn that saves it fails with "has no field for the stored" (seed 2985), though an empty slice may come back as nil. A stored zero struct is refused likewise once a marshaler's second struct has gained `omitzero` for it (2267).

**The cause.** The struct is written, is read back as zero, and so is left out when the check writes it again. That looks like a member that the type has dropped.

**The fix.** In part. A struct that has gained `omitzero` in a tag that reflection can see, or whose only value has become `Dropped`, is now read.

**Test.** `TestBugZeroStructIsRefused` in `test/pairs`, which is expected to fail.

**Cost.** None.

**What is left.** The cases above are open.
