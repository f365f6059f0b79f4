# A cycle left a field of a binary state unguarded

**Who found it.** One of our testers.

**How it showed.** Each leg of a route pointed back at it. A release gave the legs a fee, and an old host saved the state without that.

**The cause.** The digests followed the cycle to their greatest depth, and then left out the whole field. No other list named what lay in it.

**The fix.** As for [a pointer into a table](bug-old-host-erases-a-pointer-into-a-table.md): from cluster version 9 the stamp lists all the fields of such a state.

**Test.** `TestBugBackPointerLeavesAFieldUnguarded`.

**Cost.** The same. The field still has no digests, so it is checked only for a field that goes, as one beside a lock is.
