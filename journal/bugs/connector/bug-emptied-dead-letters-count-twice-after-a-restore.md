# Refused records counted twice after a restore, if their letters had been deleted

`emptied_dead_letters_count_twice_after_a_restore`.

**Who found it.** An independent tester.

**How it showed.** Ten letters were put back and applied, and the dead-letter topic emptied. After a restore the records were applied 20 times.

**The cause.** The replay knew of refusals only from that topic, and took an empty one for none.

**The fix.** The letter in the source's own topic names its event, and the cluster knows whether that has been applied: [one identity for a refused event](../../decisions/625-one-identity-for-a-refused-event.md).

**Test.** `TestRefusedRecordCountsOnceByRedoLetterAndReplay`.

**Cost.** None. Only letters of earlier releases must still be kept, for as long as a replay may reach their records.
