# A save entered a table behind a lock

`save_enters_a_table_behind_a_lock`. It broke P85, P68 and P128, and was in no release.

**Who found it.** One of our testers, who attacked [a fix for omitted nils](bug-lock-hides-a-nil.md), and showed it in two ways.

**How it showed.** A state pointed to a struct with a lock, whose unmarshaler attached a table of the package. If a goroutine wrote that table, the node died, or a turn got 500. If the table was a constant graph of twelve ports, each turn took half a second, and a later field's nil was then read as zero.

**The cause.** That fix let a walk enter such a struct. The walk knows a table only by a map that two readings share, and not behind an embedded pointer. In a graph it takes every path until its budget is gone.

**The fix.** It is undone, since it harmed programs that had not changed, and its own bug takes a deploy.

**Test.** `TestBugSaveEntersATableBehindALock`.

**Cost.** That bug is open again.
