# A crash on a failed disk left no report

`crash_on_a_failed_disk_leaves_no_report`. Fixed.

**Who found it.** A review.

**How it showed.** In a test, a process whose writes to its disk failed panicked, and neither its log nor its data folder had Go's report.

**The cause.** Since the fix of `crash_logs_the_numbers_of_a_body`, the only copy of the report went to the data folder. The other went to a pipe at descriptor 2, which died with the process.

**The fix.** Descriptor 2 is a file in `--run-dir`. The node passes on what else is written there, and punches a hole over it, so after a crash the file has only the report.
The next start logs that, without values, before it opens its disk, which it may be unable to. The data folder keeps its copy, for a reboot.

**Test.** `TestACrashIsLoggedOnceIfEitherDiskOrMemoryKeepsIt` and `TestSpoolPassesOnEveryLineAndKeepsNone`. The expected failure had limited the size of all files, those in memory too, which no failed disk does. Now only the data folder's file fails.

**Cost.** One inotify instance for each node. Without that, or without a `--run-dir` that outlives the process, the data folder has the only copy.
A report is logged twice if a start fails before it reads the data folder's copy.
