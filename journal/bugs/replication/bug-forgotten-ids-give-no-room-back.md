# Ids that had been forgotten gave no room back

**Who found it.** An independent tester, on real processes: `forgotten_ids_give_no_room_back`.

**How it showed.** 100 s after every actor had ended and its ids had gone, the disks were as full as before, and sends got 429.

**The cause.** A receipt met its deletion only in a merge that new receipts brought about, and a short disk refuses those. With under half of the reserve the ids were not even deleted.

**The fix.** Near its reserve a disk surveys each kind of run that has new rows. It reads the keys of a file beside those of the newer runs, and rewrites the file if a 64th of it is dead. That needs room for one file, and frees more at once. The expiry of ids goes on at every level.

**Test.** `TestShortDiskSoonFreesDeadRowsOfAnyKind` and `TestAFullNodeResumesOnceActorsAreEndedOrErased`.

**Cost.** Near the reserve, surveys may keep one processor and the disk busy for as long as rows are written.
