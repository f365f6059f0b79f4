# Calls under way outgrew a node's memory

`calls_under_way_outgrow_memory`. Fixed.

**Who found it.** An independent tester.

**How it showed.** 250 calls with 900 kB in both request and sequel, to four slow services, took a node of 256 MiB to 540.

**The cause.** An attempt kept its row and its decoded request, and only the service's slots bounded that.

**A failed attempt.** Each service got an equal part of a budget as large as the workspace. A call that did not fit let go of its row, waited, and read it again.
That bounded the calls in a test. But by our reckoning it left each of the four services two such calls at a time, and in the tester's case they did not end within its two minutes. So it was taken out again.

**The fix.** An attempt, also at a parked call, claims what it holds beyond 4 KiB from [a budget for calls](bug-large-calls-shut-out-all-clients.md). A service may hold half as much as is still free there, and one that holds nothing may use the reserve. A call that does not fit lets go of its row, and waits in its service's own line.

**Test.** `TestLargeCallsWaitForMemory`. We ran the tester's script once with services of 15 s instead of 40, and a longer wait for the calls to end. The node peaked at 195 MiB, and 79a1140c at 271.

**Cost.** Large calls to a slow service get less than its `Concurrency`. That run took 11 minutes, against 2. So the unchanged script, which waits two minutes for calls of 40 s, cannot pass. With the present budget, an independent tester's run of its load peaked at 182 MiB, but only 21 of 250 calls had ended after 125 s.
