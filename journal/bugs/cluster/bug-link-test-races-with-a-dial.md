# A test of the Go client's links raced with a dial

A fault of a test. The client was right.

**Who found it.** Repeated runs: `TestAfterNamesOnlyAnUnansweredPredecessor` failed 3 of 681 on a busy machine.

**How it showed.** The second of two messages named no predecessor.

**Cause.** The test took it that the second leaves while the first is unanswered. If the first one's goroutine has begun to dial by then, the second waits 2 ms for the connection (`sender.linger`).
On the stand-in's near link the first is answered by then, so there is nobody to name.

**Fix.** The test's link now takes 10 ms each way, so the second leaves before any answer, whichever goroutine runs first. It demands the same links as before.

**Test.** In a build that yields at random before locks and selects, the old test failed 22 runs of 100, and the new one none of 1,000.

**Cost.** None.
