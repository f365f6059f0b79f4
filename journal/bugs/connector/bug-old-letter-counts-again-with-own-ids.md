# After the step to own ids, a letter of 79a1140c counted again

`old_letter_counts_again_after_a_change_to_own_ids`. It came with [an earlier fix](bug-own-ids-still-collide.md).

**Who found it.** An independent tester.

**How it showed.** Under 79a1140c one of a topic's two sources applied a record, and the other wrote a letter. The first then got `ids: own`. When the letter was put back with its headers, that source applied it again.

**The cause.** A source made its own id of every letter that names no source, though the original had been applied under the bare id.

**The fix.** If own ids are all that changes in a rule, `resume` notes the offset in the bookmark, as `own_from`. Such a letter keeps the bare id if its record lies between the source's beginning and that offset.
The last change of the rule would not do for that offset, since a source may have had own ids before it.

**The cost.** One more field in the bookmark. If both sources lead such an old letter to one actor, that applies only one of the two messages, as under 79a1140c.

**What is left.** If `key` or `id` changes in the same step as `ids`, nothing is noted, and the letter can count twice. That falls under the README's known issue about letters of 79a1140c.

**Test.** `TestLetterOf79a1140cKeepsTheIDThatItsRecordHad`.

**Since.** `own_from` is gone. A letter that names no source is not applied, which `TestLetterThatNamesNoSourceWaitsForAName` shows. See [336](../../decisions/336-sources-that-do-not-guess.md).
