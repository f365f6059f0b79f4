# Two goroutines wrote whether an overrun job was slow

`overrun_job_is_written_twice`. It came with [rehearsals](../handlers/bug-sandbox-refusal-is-final.md), and was in no release.

**Who found it.** A test, under the race detector.

**How it showed.** As a data race, now and then. A job that had overrun could have lost its mark as slow, and been parked sooner than it should. That was not seen.

**The cause.** A handler that overruns has its job taken over by another goroutine. When it returned at last, its worker still wrote that mark, though with the value that it had just read.

**The fix.** The worker writes it only for a call that was held, and so never ran.

**Test.** `TestCutOffHostReportsNoFailure` under `make race`, which showed it in one run of two.

**Cost.** None.
