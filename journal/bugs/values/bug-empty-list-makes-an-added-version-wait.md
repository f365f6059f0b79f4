# An empty list made an added version wait

**Who found it.** One of our testers, in [a fix](bug-inserted-field-reads-other-bytes.md#the-second-fix) that had not been released.

**How it showed.** A release only added fields: one for the version that its form had always begun with, and one in the elements of a list. Each actor whose list was empty got 503.

**The cause.** Such a version is excused if the layout without the new fields is the writer's. The reader finds those in the value, and an empty list has none.

**The fix.** A layout that differs counts only if the value has each of its structs.

**Test.** `TestBugEmptyListMakesAnAddedVersionWait`.

**Cost.** In a value that lacks one, a new field that takes the byte of a lost pointer is not seen, as at version 9.
