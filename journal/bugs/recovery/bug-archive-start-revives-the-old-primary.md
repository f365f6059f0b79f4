# `archive start` made the old primary a second one

`archive_start_revives_the_old_primary`

**Who found it.** An independent tester.

**How it showed.** The old place was deleted, and the old nodes advised `archive start`. That succeeded, and they served beside their successor.

**The cause.** It wrote a new mark into the empty place, which then passed for an archive without a seal.

**The fix.** `archive start` passes through the same `lastOf` as [every record](bug-emptied-place-revives-the-old-primary.md). A waiting node and `doctor` name `archive stop`, which needs the operator's word.

**Test.** `TestAnOldPrimaryThatCannotFindTheSealHostsNothing`.

**Cost.** None.
