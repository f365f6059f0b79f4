# A digest wrote out a vast `big.Float`

**Who found it.** A test, written from a reading of the code.

**How it showed.** A binary state kept a `big.Float` with an exponent of a billion in an unexported field. Its form takes 18 bytes, and from cluster version 8 its save did not end.

**The cause.** The [second digests](bug-changed-form-of-another-package-is-misread.md) take a library's value by its text, which for that has hundreds of millions of digits to work out.

**The fix.** A `big.Float` whose exponent or precision is beyond 8,192 bits has no digest.

**Test.** `TestBugDigestWritesOutAVastFloat`.

**Cost.** A field with such a number is checked only for being there.
