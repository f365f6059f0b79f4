# A value without a stamp can still be misread

**Who found it.** A test.

**How it showed.** A nil pointer that was left out is read as zero by a release that has no pointer there. Likewise for the other bugs that only a [stamp](stamps-on-stored-values.md) cures.

**The cause.** A value has no stamp if it was last saved before the cluster reached version 7. And a turn whose mail, timers and items would come to over 11 MiB with their shapes, but to under 8 MiB without, saves them without.

**The fix.** None is possible for the first: the bytes are those of a value whose field is yet to be added, which must be read. For the second, an entry of the log could hold each shape once. That has not been tried.

**Test.** `TestBugUnstampedValueIsMisread`, which is expected to fail.

**Cost.** None.
