# On a narrow link, every attempt was cut off before its end

`slow_uplink_sends_for_ever`. With 30 MiB to send over 5 Mbit/s, the Go client filled the link for five minutes without getting them through.

**Cause.** An attempt's time assumed 2 MiB/s for each request, however often that had proved wrong. Python and TypeScript gave a large
body no more time than a small one, and so ended with `Unknown` at every time-out.

**Fix.** Each attempt that runs out of time halves the assumed speed for that message, down to 2 KiB/s. The node is told the longer time too.
In Go a batch that is answered resets the count. In Python and TypeScript a send that needs over 250 ms by that reckoning goes alone.

**Tests.** `TestBugSlowUplinkSendsForEver`, and "a large send gets longer each time that it is cut off" in the Python and TypeScript suites.

**Cost.** The attempts that are cut off are still wasted. A large message that has met several silent nodes waits longer for the next: 0.5 MiB gets 0.25 s more at
first, and twice that each time.

**Not done.** To count the bytes written as progress: the kernel's buffers take a whole batch at once, and the node's time-out would run on regardless.

**Attacked.** The test fails with the fix undone. But the fix [took silence for a narrow link](bug-silence-passes-for-a-narrow-link.md), which is now mended.
