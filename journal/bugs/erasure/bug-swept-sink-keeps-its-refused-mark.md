# A sink's cursor still said `refused:` after a sweep

`swept_sink_keeps_its_refused_mark`. Fixed.

**Who found it.** An independent tester.

**How it showed.** `_refused` was empty, but idle parts stayed marked, so an earlier connector would have stopped at them.

**The cause.** A sweep deleted refused rows, also of other parts, and only a part's next page rewrote its cursor.

**The fix.** A sweep takes only its part's rows, and the cursor is written again after it. A crash between the two leaves the mark until the next page.

**Test.** `TestCursorLosesItsMarkWithTheLastRefusedRow`.

**Cost.** [Swaps across parts](../connector/bug-swapped-unique-values-stay-refused.md) stay refused again.
