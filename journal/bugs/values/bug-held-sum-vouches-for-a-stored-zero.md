# A digest of what fields held let a new default replace a stored zero

`held_sum_vouches_for_a_stored_zero`.

**Who found it.** One of our testers.

**How it showed.** A release gave an omitted tax a default of 19, and a stored 0 was read as 19 with no error. [Our fix for a refusal](bug-sound-changes-are-newly-refused.md) caused it, and no release has it.

**The cause.** The stamp had one sum for a field, over all places that its walk reached. A zero added nothing, so one value vouched for another that the walk had missed or the reader had dropped.

**The fix.** That fix is undone, and its part of the stamp is gone. Such a release is refused, as at version 8.

**Test.** `TestBugHeldSumVouchesForAStoredZero`.

**Cost.** `sound_changes_are_newly_refused` is wholly open again.

The same tester found a third way, by a list behind a view of its beginning (`held_sum_skips_a_list_behind_its_prefix`). It went with the sums.
