# A full disk cost the feed's file a turn

`full_disk_costs_the_feeds_file_a_turn`. Fixed.

**Who found it.** An independent tester.

**How it showed.** `keelhaul feed >> file` left half a line at ENOSPC, and the next run appended the turn to it.

**The cause.** Nothing looked at the file's end.

**The fix.** A failed write is cut back to its last whole line. After a crash's half line, which may not be ours to delete, a new line is begun.

**Test.** `TestAppendedLinesStayWhole`.

**Cost.** A page is encoded whole before it is written. Where `/dev/fd` cannot open the output for reading, as on macOS, a crash's half line is not noticed.
