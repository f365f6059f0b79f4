# A stack overflow logged the numbers of a message

`crash_logs_the_numbers_of_a_body`. Fixed.

**Who found it.** A review.

**How it showed.** A handler recursed without end, and the node's log had a card's number and its PIN in hexadecimal.

**The cause.** Go writes its report to descriptor 2, with each function's arguments and a panic's value. `GOTRACEBACK=none` does not stop that for a stack overflow.

**The fix.** A node moves `os.Stderr` to another descriptor, and puts a pipe at 2, from which it passes on all but reports. Go already copied its report to `quarantine-crash` in the data folder. The next start logs the functions and lines from there, and empties the file. A filter in a child process would log at once, but a container ends that with the node.

**Test.** `TestRealCrashesAreLoggedWithoutValues`.

**Cost.** A crash, or the dump of SIGQUIT, reaches the log only at the next start, and only its first 64 KiB. Go does not copy a fatal error's words to the file, so all but a stack overflow are known by their first functions.

**What is left.** A program that runs a `Node` without `Isolate` keeps its own standard error, and Go's report with it.
