# Nearly full disks held back a long list of deletions

`full_disks_hold_deletes_by_name`

**Who found it.** One of our testers, in an attack on that fix.

**How it showed.** A turn that deleted 150 small items or large timers, named in a body of over 4 KiB, got 429. With 50 it passed.

**The cause.** The [earlier fix](bug-full-disks-hold-turns-that-delete.md) took off only the values of items, and the body outweighed those.

**The fix.** What is deleted counts as it did when it was written, names and timers too.

**Test.** `TestBugFullDisksHoldTurnsThatDelete`.

**Cost.** None.
