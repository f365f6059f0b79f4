# Two reads of one actor were blamed for another's crash

`two_reads_are_blamed_for_a_crash`.

**Who found it.** One of our testers.

**How it showed.** A handler's goroutine panicked while two reads of a sound actor ran. Its reads then got 500 on every node.

**The cause.** The history marks a culprit by listing it twice. Reads of one state share an id, so two of them made that mark by themselves.

**The fix.** A death lists each call once, before the mark is made.

**Test.** `TestBugTwoReadsAreBlamedForACrash`.

**Cost.** None.
