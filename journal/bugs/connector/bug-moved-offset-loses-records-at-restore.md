# An offset that Kafka's tools had set kept a source from going back to a backup

`moved_offset_loses_records_at_restore`.

**Who found it.** An independent tester.

**How it showed.** An offset was moved back by one. After a restore `resume` succeeded, and two fees were lost.

**The cause.** The trail and the history were only in the offset's metadata, which such a commit replaces.

**The fix.** They are also in [the source's own topic](bug-expired-offsets-hide-dropped-records.md). A bare offset says only where to go on.

**Test.** `TestResumeGoesBackPastAChangeThatGaveNoRecordAnotherID`, and the tester's script on real processes.

**Cost.** A resume that goes back also sends the records that an operator skipped by moving an offset forward.
