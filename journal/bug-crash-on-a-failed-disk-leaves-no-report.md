# A crash on a failed disk leaves no report

`crash_on_a_failed_disk_leaves_no_report`. Open.

**Who found it.** A review.

**How it showed.** In a test, a process whose writes to files fail panics, and neither its log nor its data folder has Go's report.

**The cause.** Since the fix of `crash_logs_the_numbers_of_a_body`, the only copy of the report goes to the data folder.

**The fix.** None has been built. Go copies a report to one file. In `--run-dir` that would be lost at a reboot, and at the restart of many a container, which is far more common.
A second copy would need descriptor 2 to be a file there, which the node follows to pass on what else is written to it. To undo the earlier fix would log messages' values again.

**Test.** `TestBugCrashOnAFailedDiskLeavesNoReport`, an expected failure.

**Cost.** None.
