# A state of tiny floats could be saved and never read

`saved_floats_stop_their_actor`

**Who found it.** One of our testers.

**How it showed.** A list of 100,000 times `5e-324` got 200. Every later read or send of that actor overran.

**The cause.** strconv reads a subnormal number, or one just out of range, by its slow way, in about 20 µs. That time counted as the handler's. The turn that saved them parsed each once, and every later one twice.

**The fix.** The same as for [batch_of_floats_stops_the_node](../clients/bug-batch-of-floats-stops-the-node.md). The check of a stored float uses `parseFloat` too, and no longer prints 300 zeros. A state of 140,000 is read in 0.4 s.

**What is left.** A stored value whose type has an unmarshaler, a tag option such as `string`, or a map with other keys than strings, is still read once at strconv's pace. A client cannot send it more than 1,000 such numbers at a time.

**Test.** `TestBugSlowNumbersAreNotLeftToStrconv`; `BenchmarkSubnormalFloats` has the time.

**Cost.** As there.
