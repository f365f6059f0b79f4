# A nil beneath three marshalers was read as zero

**Who found it.** A test: the [generated pairs of releases](../../decisions/pairs-of-releases.md), with seed 205987.

**How it showed.** Three structs with unexported fields and JSON methods lie one within another. A release took the pointer off a field of the innermost, and read its omitted nil as an empty text.

**The cause.** A shape stops two unexported fields deep, to keep out of libraries. So it did not know that the field was a pointer.

**The fix.** A struct with a `MarshalJSON` has the shapes of its fields at any depth. The form of a shape is unchanged, and earlier builds read the longer one.

**Test.** `TestPairsThatOnceFailed`.

**Cost.** Such a type's stamp is a few bytes longer. Its values have the protection once they are next saved.
