# A log that was not read stopped repairs and SIGTERM

`blocked_log_stops_repair_and_sigterm`

**Who found it.** One of our testers.

**How it showed.** The pipe behind the directory leader's standard error was full. No dead node's replicas were rebuilt, and the leader ignored SIGTERM.

**The cause.** Lines were written by the goroutine that logged them.

**The fix.** `logWriter` still has each line written before it returns, so a crash loses none. But it waits only 100 ms. After that it keeps 1 MiB of lines for the reader, drops the rest, and later logs how many.

**What is left.** A program that gives `keelhaul.Node` its own logger must keep that from blocking, and so must one that writes to standard error itself.

**Test.** `TestBugBlockedLogHoldsNobodyUp`.

**Cost.** A goroutine for each line.
