# On a busy machine the parts of a benchmark started apart

`parts_start_apart`.

**Who found it.** A test.

**How it showed.** `TestSplitUnderLoad` failed once, at a load average over 100: two parts of its load had started 137 ms apart, so their results could not be added up.

**The cause.** A part read the clock twice to work out its start, and any pause between the two put it off.

**The fix.** It reads the clock once.

**Test.** `TestBugPartsStartApart`.

**Cost.** None.
