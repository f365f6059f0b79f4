# A library's line hid a crash's report

`library_line_hides_a_crashs_report`. Fixed. It was a regression of dd945e78.

**Who found it.** An independent tester.

**How it showed.** A stack overflowed while a library flooded descriptor 2 with lines that had `runtime: ` in them. The next start logged none of the program's functions, in 4 runs of 4.

**The cause.** The report was taken to start at the library's first line, and cut 64 KiB after that. The data folder's sound copy was shorter, and so was not logged either.

**The fix.** The 64 KiB count from the first stack. A panic or a signal is also found in the middle of a line. The folder's copy is logged unless the spool's contains it.

**Test.** `TestALibrarysLinesHideNoReport` and `TestTheFoldersReportIsLoggedUnlessTheSpoolHasIt`.

**Cost.** A report into which a library has written is logged twice.
