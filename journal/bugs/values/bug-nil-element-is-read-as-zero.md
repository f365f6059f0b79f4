# A binary state's nil element was read as zero

**Who found it.** A test: [the generator of pairs](../../decisions/pairs-of-releases.md), with seeds 1010491 and 1012063.

**How it showed.** A release changed a `map[string]*big.Int` in a handwritten form to a `map[string]int64`. An amount that was not known was read as 0, with no error.

**The cause.** A nil and a zero have the same digest. The [second digests](bug-changed-form-of-another-package-is-misread.md) noted a field that is nil, and not an element.

**The fix.** From cluster version 9 they also note a list or a map with a nil pointer in it. A reader of another layout that finds none there waits.

**Test.** `TestBugNilElementIsReadAsZero`.

**Cost.** 9 bytes in the stamp for each such field. A state that was last saved earlier [has no such protection](bug-unstamped-value-is-misread.md).
