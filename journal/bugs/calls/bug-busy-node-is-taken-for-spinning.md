# A busy node took two blocked calls for endless loops

`busy_node_is_taken_for_spinning`. Fixed.

**Who found it.** An independent tester.

**How it showed.** Two calls hung in a read from a socket while sound handlers kept both cores busy. The node ended itself.

**The cause.** It counted abandoned calls, and then busy goroutines, and never asked whether they were the same.

**The fix.** Each call has its id on its stack already, for reports of crashes. A goroutine now counts only if it is busy with one and the same abandoned call at every look.

**Test.** `TestOnlyAbandonedCallsCountAsSpinning`.

**Cost.** None.
