# A worker's report of a crash reached the log with the panic's value

`worker_logs_a_panics_value`

**Who found it.** An independent tester.

**How it showed.** A handler printed half a line, and its goroutine panicked with a card's number. The node's log had the whole report.

**The cause.** The node knew a worker's report only by three prefixes at the start of a line. It also passed on every report that begins with a signal's name.

**The fix.** A worker's `os.Stderr` is a pipe of its own, which goes to the log whole. What is left on descriptor 2 is searched by the node's own pattern, anywhere in a line.

**What failed on the way.** The pattern alone would take any logged line with "panic: " in it for a report, and silence that worker's log for good.

**Test.** `TestOnlyTheReportOfACrashIsKeptFromTheLog` and `TestAChildsLogAndItsCrashesStayApart`.

**Cost.** One more pipe for each worker.
