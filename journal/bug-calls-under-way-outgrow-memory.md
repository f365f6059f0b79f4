# Calls under way outgrew a node's memory

`calls_under_way_outgrow_memory`. Fixed.

**Who found it.** An independent tester.

**How it showed.** 250 calls with 900 kB in both request and sequel, to four slow services, took a node of 256 MiB to 540.

**The cause.** An attempt kept its row and its decoded request, and only the service's slots bounded that.

**The fix.** Each service has a budget, so that a slow one keeps no other waiting. Together they are as large as the workspace. A call that does not fit lets go of its row, waits, and reads it again.

**Test.** `TestLargeCallsWaitForMemory`.

**Cost.** Large calls may run fewer at once than `Limits.Concurrency` allows. The budgets come beside the shares of `--memory`, and take up to 3 more parts of its 32.
