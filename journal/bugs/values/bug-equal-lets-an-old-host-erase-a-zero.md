# A method Equal let an old host erase a zero

**Who found it.** One of our testers, beside [an earlier fix](bug-old-host-erases-a-zero-at-the-end-of-a-form.md).

**How it showed.** A release appended a rate to a handwritten form, and read shorter forms as a rate of 500. The state had a method `Equal`. An old host saved a box without its rate of 0, which then was 500.

**The cause.** The fields of such a type have no digests, and the stamp listed only those with a value.

**The fix.** The list of hidden fields has those that are zero. A reader that lacks one, and writes a shorter form, waits.

**Test.** `TestBugEqualLetsAnOldHostEraseAZero`.

**Cost.** A binary state with such a struct is decoded and walked once more at each save. Not measured. No format has changed. A state is guarded once this build has saved it, from cluster version 8.
