# `dev` announced a removed node

`dev_announces_a_removed_node`

**Who found it.** One of our testers, in an attack on that fix.

**How it showed.** After the first node was removed, `dev` gave its address as the cluster's, and that answered 503.

**The cause.** [It no longer waited for that node](../cluster/bug-dev-cannot-resume-after-a-removal.md), but still named the first of its plan.

**The fix.** Removed nodes are left out of what it prints.

**Test.** `TestBugDevDoesNotWaitForARemovedNode`.

**Cost.** None.
