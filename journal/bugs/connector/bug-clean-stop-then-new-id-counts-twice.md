# The documented change of a source's ids counted fees twice

`clean_stop_then_new_id_counts_twice`.

**Who found it.** An independent tester.

**How it showed.** An early record held the offset back while ten later fees were applied. After a stop, a new `id` and `resume committed`, all ten were applied again.

**The cause.** Nothing recorded that records beyond the committed offset were applied.

**The fix.** A member that stops notes the offset from which on nothing can be applied, and the next owner takes that note away before it sends. `resume` takes a new rule only if the note, or the partition's end, is at the committed offset, or if the operator has set that offset. A stop that is not clean is logged.

**Test.** `TestIDsChangeOnlyAfterAStopThatLeftNothingAppliedBeyondTheOffsets`, and the tester's script on real processes.

**Cost.** After a crash, or a deploy of a new `IDFrom` under a busy source, the old rule must catch up first, or the operator must set the offsets.
