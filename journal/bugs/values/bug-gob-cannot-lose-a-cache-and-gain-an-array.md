# A gob could not lose a cache and gain an array in one release

**Who found it.** One of our testers.

**How it showed.** A release removed an unexported cache from a gob state, and added a `[16]byte` or a struct. From cluster version 8 its actors got 503, though every value was read as it was meant.

**The cause.** A reader that lacks a [hidden field](bug-old-host-erases-field-of-another-package.md) had to write a gob with just as many bytes of values. But gob writes an array or a struct even if it is zero.

**The fix.** Only a gob that has shrunk shows that a hidden field was lost.

**Test.** `TestBugGobCannotLoseACacheAndGainAnArray`.

**Cost.** This undid a part of that check, until [gobs were measured by their fields](bug-grown-gob-hides-a-lost-field.md).
