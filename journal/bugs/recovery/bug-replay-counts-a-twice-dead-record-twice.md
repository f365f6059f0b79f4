# After a restore, a record counted twice if it was too early first and refused later

`replay_counts_a_twice_dead_record_twice`.

**Who found it.** An independent tester.

**How it showed.** A record's letter was put back and refused, and the second letter was put back without its id and applied. After a restore and `resume` the actor had the record twice.

**The cause.** A replay passed over only the offset at which a message was refused. The original had the same id at another offset.

**The fix.** It also passes over the original of a refusal, and any copy that has a dead letter and the refusal's key and id.
To go by key and id alone would lose a later copy that was applied after an earlier restore.

**The cost.** A replay keeps a note of each dead letter in its range, where it kept those of refusals.

**Test.** `TestRecordThatWasEarlyAndThenRefusedCountsOnceAfterARestore`.
