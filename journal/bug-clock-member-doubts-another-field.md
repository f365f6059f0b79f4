# A member from the clock casts doubt on another field

**Who found it.** A test: the [generated pairs of releases](pairs-of-releases.md), with seed 160192.

**How it showed.** A release turns a pointer into a value, and should read whatever has no nil there. It waits instead, if another part of the value has a member from the clock, and both lie beneath a [marshaler's second struct](bug-wire-struct-hides-a-retype.md) whose members are not named like its fields. Nothing is lost.

**The cause.** A part that is written differently each time may be encrypted, and so hide a field. The reader must therefore cover the whole of the innermost shape that the part is known to lie in. Without names to follow, that is the outer struct, with its lost pointer.

**Not fixed.** To narrow that would take a guess at which field has the member. Declare a conversion.

**Test.** `TestBugClockMemberDoubtsAnotherField`, in `test/pairs`, is expected to fail.

**Cost.** None.
