# An old host erased a bit within a gob

**Who found it.** One of our testers.

**How it showed.** A type of another package packed unexported flags into a byte, within a gob. A release added one in a spare bit. An old host ran a turn, and the flag was gone.

**The cause.** A reader that lacks a [hidden field](bug-old-host-erases-field-of-another-package.md) must write the form again, and a gob's field [passed if it was as long](bug-grown-gob-hides-a-lost-field.md).

**The fix.** Its values [are compared](bug-shared-default-passes-for-a-map-of-its-size.md) whatever its size.

**Test.** `TestBugOldHostErasesABitWithinAGob`.

**Cost.** A release that removes a cache now waits if it also writes another value in the gob, such as a new version or a clock in seconds. Nothing stored tells that from a value that held the removed field. It must keep the cache as `actor.Dropped`.

**What is left.** A part that differs at each write, or whose order alone changes: see [the fix that followed](bug-old-host-erases-an-encrypted-field.md).
