# The probe for a delay applied a refused record

`delays_probe_applies_a_refused_record`.

**Who found it.** An independent tester.

**How it showed.** After a restore, while the dead letters took over 5 s to read, 900 became 1,800.

**The cause.** The probe sends a copy of the oldest record, and did not ask whether the replay would pass over it.

**The fix.** No record is passed over for a refusal any more: see [one identity for a refused event](../../decisions/625-one-identity-for-a-refused-event.md). What a record retries is part of its message, so the probe has it too.

**Test.** `TestRefusedRecordCountsOnceByRedoLetterAndReplay`.

**Cost.** None.
