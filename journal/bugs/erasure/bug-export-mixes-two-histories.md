# An export mixed two histories

`export_mixes_two_histories`. Fixed.

**Who found it.** An independent tester.

**How it showed.** An export that ran through a forced recovery or a restore exited 0, with lost states beside present ones.

**The cause.** No page named its history, and a listing's cursor is good in any.

**The fix.** Each page of a listing has `Keelhaul-History` beside `Keelhaul-Cluster`. The one function through which the command line gets its answers refuses a page that differs from the first, so `list` and `send-all` obey it too.

**Test.** `TestAnExportKeepsToOneHistory`.

**Cost.** The command exits 1, and must be run again.

A node of an earlier release names no history, which was [a bug of its own](bug-export-through-an-old-node-mixes-two-histories.md).
