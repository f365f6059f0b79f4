# An enum could not stop writing its zero

**Who found it.** One of our testers.

**How it showed.** An omitted enum's zero was called "unknown". A release had `MarshalText` refuse it, and changed no number. Its actors got 503.

**The cause.** The [stamp has the zero's name](bug-renumbered-enum-changes-an-omitted-zero.md), and the reader asked only its marshaler for its own.

**The fix.** A reader that cannot write its zero is given the stored name to read. It is served if that gives zero, and a name that it cannot know does not.

**Test.** `TestBugEnumCannotStopWritingItsZero`.

**Cost.** Two small reads for each such field.

**What is left.** A reader that neither writes nor reads the name still waits, and the error gives the name. The same stamp and the same reader come of an enum whose 0 was "booked", and which now has "reserved" at 1 in its place. So no reader can tell, and a value that had the name written out fails as well. That is a case of `sound_changes_are_newly_refused`, and `TestBugEnumCannotRetireItsZero` is expected to fail.
