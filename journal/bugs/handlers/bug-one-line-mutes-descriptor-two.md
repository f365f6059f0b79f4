# One line muted descriptor 2 for good

`one_line_mutes_descriptor_two`. Fixed.

**Who found it.** A review.

**How it showed.** After a line that began `runtime: ` or `panic: `, nothing that was written straight to descriptor 2 reached the node's log.

**The cause.** The node used the relay of its sandboxes, which takes all that follows such a line for the report of a crash.

**The fix.** At first the node dropped only that line. It now [tells a report from other text without reading it](../replication/bug-relay-takes-the-head-of-a-report.md).

**Test.** `TestANodeWithholdsOnlyItsOwnCrashes`. `TestRealCrashesAreLoggedWithoutValues` shows that reports still stay out.

**Cost.** None.
