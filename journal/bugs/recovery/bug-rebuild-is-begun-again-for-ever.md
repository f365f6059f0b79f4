# A rebuild that had room enough was begun again for ever

`rebuild_is_begun_again_for_ever`.

**Who found it.** One of our testers.

**How it showed.** A copy that version 8 ended in 18 s, without touching the reserve, never ended while the writes went on, and nothing was logged. [Our fix](../replication/bug-narrow-link-fills-the-sound-disks.md) caused it, and no release has it.

**The cause.** Copies were given up when half of the spare room was still free. The sender also took its own giving up for a fault of the link.

**The fix.** They are given up only within a quarter of the reserve from it. That is logged as a warning, and counts as no miss.

**Test.** `TestBugRebuildIsBegunAgainForEver`.

**Cost.** A slow copy may take nearly all of the spare room for a while. One whose writes need more than that still cannot end until room is made or the writes slow down.
