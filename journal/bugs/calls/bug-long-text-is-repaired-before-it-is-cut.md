# A long text was repaired whole before it was cut

`long_text_is_repaired_before_it_is_cut`. Fixed.

**Who found it.** A test, under the race detector.

**How it showed.** A provider's very long refusal made a node end itself.

**The cause.** `limits.Cut` checked and copied all of a text to keep its start. That is the suspect: the run was never profiled.

**The fix.** It cuts first.

**Test.** `TestCutCopiesNoMoreThanItKeeps`.

**Cost.** None.
