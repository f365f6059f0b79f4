# A promotion wrote its seal beneath a lost mount

`seal_lands_beside_a_lost_mount`

**Who found it.** An independent tester of the promotion's checks, before they were released.

**How it showed.** The standby's mount was away for six seconds of a promotion. `promote` exited 0, and the old primary later returned and served beside its successor, since the real archive had no seal.

**The cause.** A promotion now waits between its first read and its seal, and its store was not confined to where the archive's mark is. A missing next record passed for quiet, and the write made the folders anew.

**The fix.** The pin, the seal and the note of a stop are written only where the last record's mark is. A lost mount can still pass for quiet, but the seal then fails, or meets the record that has come meanwhile.

**The test.** `TestASealIsWrittenOnlyWhereTheMarkIs`.

**What is left.** The standby's reads do not look for the mark, so a lost mount can be reported as damage.
