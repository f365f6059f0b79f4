# A crash on a full disk left no report

`crash_on_a_full_disk_leaves_no_report`. Fixed.

**Who found it.** An independent tester.

**How it showed.** A node panicked while its disk was full. Neither it nor its next start logged why.

**The cause.** Since the fix of `crash_logs_the_numbers_of_a_body`, the only copy of Go's report goes to a file in the data folder. That file had no blocks.

**The fix.** On Linux, each start sets 64 KiB aside for it.

**Test.** `TestACrashReportHasItsRoomBeforeTheDiskFills`.

**The same mistake elsewhere.** The tests' `EmptyDisk` and `RestoreDisk` deleted a report that no start had logged, and `Crashed` missed it. They and `CopyDisk` now move it to the log first: `TestACrashCountsOnceWhateverBecomesOfTheDisk`.

**Cost.** 64 KiB of disk.

**What that left.** The report was still lost on a disk that has failed or is read-only, or is full and could set no room aside at the start. That is [`crash_on_a_failed_disk_leaves_no_report`](bug-crash-on-a-failed-disk-leaves-no-report.md).
