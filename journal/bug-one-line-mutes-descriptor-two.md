# One line muted descriptor 2 for good

`one_line_mutes_descriptor_two`. Fixed.

**Who found it.** A review.

**How it showed.** After a line that began `runtime: ` or `panic: `, nothing that was written straight to descriptor 2 reached the node's log.

**The cause.** The node used the relay of its sandboxes, which takes all that follows such a line for the report of a crash.

**The fix.** The node drops only that line. Go stops all goroutines, the relay too, before it prints a panic's value or the stacks.

**Test.** `TestANodeWithholdsOnlyItsOwnCrashes`. `TestRealCrashesAreLoggedWithoutValues` shows that reports still stay out.

**Cost.** A library's own line that begins so is still dropped. `GODEBUG=dontfreezetheworld=1` can let a report through.
