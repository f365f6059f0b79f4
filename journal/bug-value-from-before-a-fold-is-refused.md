# After the upgrade, a value from before a folded field is refused

**Who found it.** An independent tester, once. It is open, as `value_from_before_a_fold_is_refused`.

**How it shows.** A program's `Convert` folded in a field that an earlier release had added. An item from before that field was answered unconverted at version 11, and got 500 after the upgrade.

**The cause.** Its writer had the present fields and no `Convert`. So has a release that has deleted the `Convert`, whose values must not be converted again.
The earlier Keelhaul took it for one of those. This one reads it both ways, and fails if they differ. `actor.SameMeaning` does not settle that, and no declaration says that it is to be converted.

**Why it is open.** No fix was tried. Without the refusal the answer would be wrong.

**Test.** `TestBugValueFromBeforeAFoldCanBeRead` is expected to fail.
