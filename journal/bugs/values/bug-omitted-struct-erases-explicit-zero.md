# An omitted struct erases a pointer to zero

**Who found it.** A test: the [generated pairs of releases](../../decisions/pairs-of-releases.md).

**How it showed.** A `*bool` that points to false is all that an `omitzero` struct holds (seed 8941, where that struct has JSON methods). The other release has a `bool` there, reads the value and saves it. The pointer comes back nil.

**The cause.** The reader writes that field always, so the rule for a pointer to zero does not object. But the struct around it is then zero, and is left out whole.

**The fix.** The rule also holds for a struct that the reader would omit, if a field within it has lost a pointer. The reader waits.
So it does if the struct is zero only once its raw JSON has [become nil again](bug-raw-message-changes.md) (seed 47654, and `TestOmittedStructOfRawJSONErasesNoPointer`).

**Test.** `TestBugOmittedStructErasesExplicitZero`, and that seed in `TestPairsThatOnceFailed`.

**Cost.** Such a value waits on the other release, even as a message, which would not be saved again.
