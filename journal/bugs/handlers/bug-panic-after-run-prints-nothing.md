# A program's panic after its node's end printed nothing

`panic_after_run_prints_nothing`. Fixed.

**Who found it.** A review.

**How it showed.** A program with `Isolate` panicked after `Node.Run` had returned, and exited 2 without a word.

**The cause.** The fix of `crash_logs_the_numbers_of_a_body` took descriptor 2 for good.

**The fix.** The last of a process's nodes gives it back when `Run` returns.

**Test.** `TestANodeWithholdsOnlyItsOwnCrashes`.

**Cost.** A handler's goroutine that outlives `Run`, and crashes before the program exits, gets Go's own report, with its values.
