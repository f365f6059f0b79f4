# A changed rule hid a restore, and the source's advice lost records

`changed_rule_hides_a_restore`.

**Who found it.** An independent tester.

**How it showed.** After a restore under a release with `IDFrom`, the source named `resume committed`, which passed over two lost fees.

**The cause.** Only the first difference was reported, and `committed` settled both.

**The fix.** A restore is reported first, and `committed` is refused when both have changed. An `IDFrom` that names the field which the file already names is no change.

**Test.** `TestResumeGoesBackNoFurtherThanIsSafe`, `TestRuleChangesOnlyIfSomeRecordWouldGetAnotherID`, and the tester's script on real processes.

**Cost.** With both changed, the old rule must come back first, or the operator must set the offsets.
