# A replay dropped records that the last release had applied

`replay_drops_failures_that_a_replay_applied`.

**Who found it.** An independent tester, in the fix for `dead_letter_is_applied_out_of_order`.

**How it showed.** Under 0c2b6e74 ten records became dead letters without a turn, and a `resume` applied them. After the upgrade, a restore and a `resume`, none was back, and nothing said so.

**The cause.** The source took any letter as proof that only the letter can have applied its record. That is true only of a release that passes over such records.

**The fix.** This release's letters of failures have the header `keelhaul-final`, and only those make a source pass over a record.

**Test.** `TestReplaySendsARecordThatFailedUnderTheLastRelease`.

**Cost.** A record with only an older letter is sent again, as its release would have done, and may then follow its key's later records.
