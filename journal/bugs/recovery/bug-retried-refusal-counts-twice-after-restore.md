# A refused record that had been put back counted twice after a restore

`retried_refusal_counts_twice_after_restore`.

**Who found it.** An independent tester.

**How it showed.** A fee of 900 was refused, and put back under a new id. After a restore and a resume both were applied.

**The cause.** Only the refusal kept the first from counting, and the restore had lost that.

**The fix.** A source that reads records again first reads its dead letters, and passes over the records that are there as refused.

**Test.** `TestRefusedRecordThatWasPutBackCountsOnceAfterARestore`, and the tester's script on real processes.

**Cost.** It must be allowed to read the dead letters, which must be kept as long as the records.
