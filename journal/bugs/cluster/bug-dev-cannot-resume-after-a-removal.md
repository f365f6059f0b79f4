# `dev` could not resume after a removal

`dev_cannot_resume_after_a_removal`

**Who found it.** One of our testers.

**How it showed.** After a node of a `dev` cluster was removed, the next start was silent for two minutes beside a healthy cluster, and then exited 1.

**The cause.** It waited for every node in its plan to be ready.

**The fix.** It does not wait for a node that is missing from its own roster.

**What is left.** A node that was removed while it was down learns of that only after `dev` has asked it, so that one start may still fail.

**Test.** `TestBugDevDoesNotWaitForARemovedNode`.

**Cost.** None.
