# A disk that fills at once may not free its dead items and timers

`suddenly_full_disk_frees_no_items`. Open.

**Who found it.** A test.

**How it showed.** A store of 38 MiB went from ample room to 1 MiB in a moment. A quarter of its rows were deleted, and it gave nothing back.

**The cause.** [A rewrite must write several tables before it frees one](bug-rewrite-runs-out-of-room.md), unless the span was flattened on the way through the reserve. Another program's file can leave no time for that, and a backup's snapshot puts it off.

**What was tried.** That flattening. Small tables at all times might do, but would cost every node speed, and were not tried.

**Test.** `TestBugSuddenlyFullDiskFreesNoItems`, which is expected to fail.
