# Three seconds without a mount spoiled a day of cuts

**Found by** an independent tester, as `lost_mount_leaves_a_hole_in_the_archive`. Every check passed, and no later cut could be restored.

**Cause.** A sighting of the mark was trusted for 10 s, and a write made the folders that it missed, on the node's own disk.

**Fix.** Each request opens the place, finds the mark through that handle, and works through the same handle. `os.Root` would not do, since it refuses a `bases` that is a link.

**Test.** `TestNoRequestIsMadeInAFolderWithoutItsMark`.

**Cost.** Two opens and a `stat` for each request. A subfolder that is a link to another mount has no mark of its own.
