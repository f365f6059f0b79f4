# After a restore, records that a redo had applied were gone

`restore_loses_redone_records_for_good`.

**Who found it.** An independent tester.

**How it showed.** The restore went back to before ten refusals. `resume` and `redo` both succeeded, and the actor had 15 of 25 records.

**The cause.** A replay passed over every record that had a letter of refusal, so the cluster never got the turn that `redo` goes by.

**The fix.** A replay sends every record. With [one identity for a refused event](../../decisions/625-one-identity-for-a-refused-event.md) that is safe, since the cluster drops the letter which follows.

**Test.** `TestRefusedRecordCountsOnceByRedoLetterAndReplay`, and `TestBooksBalanceAfterDrawnRefusalsRepairsAndRestores`.

**Cost.** A record that is refused again gets another letter. Where a letter of an earlier release has an id from its record, the replay writes a letter that asks.
