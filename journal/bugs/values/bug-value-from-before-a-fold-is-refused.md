# After the upgrade, a value from before a folded field could not be read

**Who found it.** An independent tester, as `value_from_before_a_fold_is_refused`.

**How it showed.** A program's `Convert` folded in a field that an earlier release had added. An item from before that field was answered unconverted at version 11, and got 500 after the upgrade, whatever the program declared.

**The cause.** Its writer had the present fields and no `Convert`. So has a release that has deleted the `Convert`, whose values must not be converted again.
The earlier Keelhaul took it for one of those. This one reads it both ways, and fails if they differ. No declaration settled that.

**The fix.** The program says which it is, and the error asks for that. With `actor.SameMeaning` the value is read as it is, as one from before version 11 already was. With `actor.EarlierMeaning` it is converted.
The second does not hold for a writer that did not know its reader's conversions, since that may have come later. Neither lets the gate pass anything new.

**Test.** `TestBugValueFromBeforeAFoldCanBeRead`, `TestRequestFromBeforeAFold`.

**Cost.** Such a program needs one line. Without it the value is still refused: both histories leave the same bytes, so any answer would be a guess. A value from before version 11 that needs the conversion still waits.
