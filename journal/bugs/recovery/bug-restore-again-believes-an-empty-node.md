# A restore that was run again believed an empty node

`restore_again_believes_an_empty_node`.

**Who found it.** One of our testers.

**How it showed.** The nodes died during a restore, and the first that came back had an empty folder. The same command then said that the cluster did not begin as this backup, and to empty all folders.

**The cause.** It asked the first node that answered how the cluster began, though that was in none.

**The fix.** It asks each `--url` in turn, until one is in a cluster (`Target.found`).

**Test.** `TestBugRestoreAgainBelievesAnEmptyNode`.

**Cost.** None.
