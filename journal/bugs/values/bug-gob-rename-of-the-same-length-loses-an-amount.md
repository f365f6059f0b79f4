# A rename in a gob lost the amounts of one size

**Who found it.** One of our testers, in [an earlier fix](bug-gob-rename-empties-library-value.md).

**How it showed.** The Go field `Fee`, whose type had a method `Equal`, became `FeeOwed` and kept its name in JSON. Fees from 128 to 32,767 were read as 0, and others were refused.

**The cause.** A field that is read as empty passed for derived if the form was as long without it. A gob holds its fields' names, and this one grew by as many bytes as the fee took.

**The fix.** The reader's gob must also have a field for each stored value.

**Test.** `TestBugGobRenameOfTheSameLengthLosesAnAmount`.

**Cost.** None. A gob that is compressed or encrypted still has only its length to go by. That is **open**, as a case of `stored_field_passes_for_a_cache`: `TestBugRenameInACompressedGobLosesAnAmount` is expected to fail.
