# A letter of the last release that was put back for another actor was dropped

`old_letter_for_another_key_is_dropped`.

**Who found it.** An independent tester, in the work of decision 625.

**How it showed.** 0c2b6e74 refused a misaddressed `invoice-1`. After the upgrade its letter was put back with the right key and a new id. That actor had an `invoice-1` of its own, and took the letter for a repeat.

**The cause.** An old letter does not say of which actor its id was, and the source guessed that the key was unchanged.

**The fix.** Where ids come from the record, an old letter retries its id only if the dead-letter topic has it with that key. Otherwise it is a plain send, as under 0c2b6e74.

**Test.** `TestLetterOfTheLastReleaseRetriesAnIDOnlyAtItsOwnActor`.

**Cost.** Such a source reads its dead letters when it starts. An old letter that it has not found there is not joined to a redo of its event, which then needs `--except`, as it did under 0c2b6e74.
