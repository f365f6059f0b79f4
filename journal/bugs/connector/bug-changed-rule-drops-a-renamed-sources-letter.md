# After a change of `key`, a source dropped a letter from before it had begun

`changed_rule_drops_a_renamed_sources_letter`. It came with [own ids](bug-two-sources-give-one-actor-one-id.md).

**Who found it.** An independent tester.

**How it showed.** A source was given another name, with its offsets, and later another `key`. A letter with the old name was put back, and was neither applied nor written again.

**The cause.** The source took every record before the change of its rule for one that it had read. That change had wiped out where it began.

**The fix.** The bookmark keeps that offset, and the source passes over only letters for the records from there to the change.

**What stays.** It passes over another's letter for a record that it had rejected under the old rule. Its own letter retries that one.

**The cost.** None.

**Test.** `TestLetterFromBeforeASourceBeganCountsAfterAChangeOfItsRule`.
