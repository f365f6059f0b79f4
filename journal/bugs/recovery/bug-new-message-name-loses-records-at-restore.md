# A new kind of record kept a source from going back to a backup

`new_message_name_loses_records_at_restore`.

**Who found it.** An independent tester.

**How it showed.** A message with `IDFrom` was added to `names`. After a restore, `resume oldest` went back only to that change, and two fees were lost.

**The cause.** One digest stood for all kinds of record, so a new kind passed for a change of every id.

**The fix.** The source's own topic has a digest for each kind, and only a kind that both rules have can differ. After a real change and a restore, `resume` refuses `oldest` and any earlier time, and says which records it cannot send again.

**Test.** `TestResumeGoesBackPastAChangeThatGaveNoRecordAnotherID`, `TestRuleChangesOnlyIfSomeRecordWouldGetAnotherID`, and the tester's script on real processes.

**Cost.** A backup from before a real change of ids needs offsets that the operator sets.
