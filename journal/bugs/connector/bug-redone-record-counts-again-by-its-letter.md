# A record counted twice, by its redo and by its dead letter

`redone_record_counts_again_by_its_letter`.

**Who found it.** An independent tester.

**How it showed.** Ten refused records were redone, and their letters then put back. They were applied 20 times.

**The cause.** The redo and the letter each made an id of their own from the refused one.

**The fix.** Both name the first id, and the host applies that event once: [one identity for a refused event](../../decisions/625-one-identity-for-a-refused-event.md).

**Test.** `TestRefusedEventIsAppliedOnceByAnyTwoWaysBack`, and `TestRefusedRecordCountsOnceByRedoLetterAndReplay`.

**Cost.** It takes cluster version 14. A letter of an earlier release whose id comes from its record names its event only while it keeps `keelhaul-id`.
