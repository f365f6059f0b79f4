# An empty folder was admitted into a deadlock

`empty_folder_is_admitted_into_a_deadlock`

**Who found it.** One of our testers.

**How it showed.** With one node of four dead, another restarted on a volume that had not mounted. It was admitted, every send got `minority`, and the true disk was set aside when it came back.

**The cause.** An admission checked each group's majority without the old disk, and not the roster's. A new disk counts only once a majority without it has saved the change, and there was none.

**The fix.** `checkSpare` refuses unless the other members that answer a call are a majority of the roster.

**Test.** `TestBugEmptyFolderIsAdmittedIntoADeadlock`.

**Cost.** In a cluster of under 32 nodes, the leader calls every member before it replaces a disk.
