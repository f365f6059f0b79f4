# An empty disk behind a cut link halted the upgrade

`empty_disk_behind_a_cut_halts_the_upgrade`.

**Who found it.** One of our testers.

**How it showed.** In the upgrade from version 7, a node came back with an empty disk and no link to the leader of the directory. It was not admitted, and the version did not rise.

**The cause.** Its admission needed a path, paths needed version 8, and that waited for the old disk, which is a member until the new one is admitted.

**The fix.** Paths are also used while every running node speaks version 8. They save nothing, and an older node that comes back ignores or refuses what it is asked.

**Test.** `TestBugEmptyDiskBehindACutHaltsTheUpgrade`.

**Cost.** None.
