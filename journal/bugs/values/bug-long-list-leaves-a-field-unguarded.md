# A long linked list left a field of a binary state unguarded

**Who found it.** A test, from a tester's guess beside [the same fault in a cycle](bug-back-pointer-leaves-a-field-unguarded.md).

**How it showed.** A release gave the links of a list a fee, and only one beyond the 500th had any. An old host read the gob without it.

**The cause.** The stamp's list of fields is made by a walk that stops at a depth of 1,000. It called a field zero if it was so up to there, and a reader may lack a zero.

**The fix.** If the walk stops, no field counts as zero, and the structs that it has not met are listed by their types. A reader that lacks one must write the form again.

**Tried, and not kept.** To walk the whole list took a save of 45,000 links from 0.26 to 1.85 s.

**Test.** `TestBugLongListLeavesAFieldUnguarded`.

**Cost.** No format has changed. A state is guarded once this build has saved it, from cluster version 9. A type that is first met so deep within an interface is still not listed.
