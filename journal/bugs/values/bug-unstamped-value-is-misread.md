# A value without a stamp can still be misread

**Who found it.** A test.

**How it showed.** A nil pointer that was left out is read as zero by a release that has no pointer there. Likewise for the other bugs that only a [stamp](../../decisions/stamps-on-stored-values.md) cures.

**The cause.** A value has no stamp if it was last saved before the cluster reached version 7. And a turn whose mail, timers and items would come to over 11 MiB with their shapes, but to under 8 MiB without, saves them without.

**The fix.** None is possible for the first: the bytes are those of a value whose field is yet to be added, which must be read.

For the second we built two changes, and measured them with empty items of 40 fields, whose stamp takes 655 bytes. A turn may write 30,000 of those, and keeps their shapes up to 12,534.

- *More room.* A change of 15 MiB, which is the most that an entry of the log can carry, keeps them up to 15,950. That only moves the limit, and lets every turn take a quarter more memory.
- *Refuse such a turn.* Then nothing is misread. But it fails turns of 3.2 MiB where 8 are promised, in programs that work today, and `TestStampsCountAgainstNoLimit` and `TestStampsLeaveRoomForScopes` fail. Without its shapes a value is as safe as before version 7, so that is the greater harm.

To hold each shape once in the entry would not do either: each row and each piece of mail is read alone, so every replica would write 20 MB for that turn, and without a bound for wider types. It takes a table of shapes that all shards share, which is another design.

**To avoid it,** write no more than a few thousand values in a turn.

**Test.** `TestBugUnstampedValueIsMisread`, which is expected to fail.

**Cost.** None.
