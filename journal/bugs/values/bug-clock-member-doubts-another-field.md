# A member from the clock casts doubt on another field

**Who found it.** A test: the [generated pairs of releases](../../decisions/pairs-of-releases.md), with seed 160192.

**How it showed.** A release turns a pointer into a value, and should read whatever has no nil there. It waits instead, if another part of the value has a member from the clock, and both lie beneath a [marshaler's second struct](bug-wire-struct-hides-a-retype.md) whose members are not named like its fields. Nothing is lost.

**The cause.** A part that is written differently each time may be encrypted, and so hide a field. The reader must therefore cover the whole of the innermost shape that the part is known to lie in. Without names to follow, that is the outer struct, with its lost pointer.

**The fix.** It needs no guess, since the reader has its own type at hand. A member without a namesake belongs to the one field that is written, by itself, just as that member is (`fieldThatWrites`).
The search for the innermost shape goes on from there. An encrypted text is no list or object, and so is never placed.

The same mended seed 204734, in which a lost pointer elsewhere cast doubt on an omitted `false`.

**Test.** `TestBugClockMemberDoubtsAnotherField`, in `test/pairs`.

**Cost.** A reader of another shape reads and writes such a struct once more for each member that it must place. Not measured.
