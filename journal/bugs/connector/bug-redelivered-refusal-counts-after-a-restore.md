# After a restore, a producer's repeat of a refused event counted beside its retry

`redelivered_refusal_counts_after_a_restore`.

**Who found it.** An independent tester.

**How it showed.** A fee of 900 was refused, put back under a new id, and replayed after a restore. Its producer wrote it once more, and it came to 1,800.

**The cause.** The replay passed over the refused record, which left its id free. The connector stood in for the lost refusal only for letters.

**The fix.** The replay sends it, and a retry uses the first id up if that is free: [one identity for a refused event](../../decisions/625-one-identity-for-a-refused-event.md). That holds for a repeat by any door.

**Test.** `TestRetryAndItsFirstIDAreOneEventAfterARestore`, and `TestRefusedRecordCountsOnceByRedoLetterAndReplay`.

**Cost.** One more receipt for such a retry.
