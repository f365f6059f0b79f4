# One bad event that came twice stopped a source for good

`repeated_bad_record_stops_a_source`.

**Who found it.** An independent tester.

**How it showed.** The source ended with a doubt about the second copy, and began again at the same offset.

**The cause.** The client calls any rejection doubtful while another call has the same id, and each run made the same doubt.

**The fix.** The source gives its client one message for an id at a time. An equal repeat shares the answer, and one with another body waits for it.

**Test.** `TestBadEventThatItsProducerRepeatsStopsNoOther`, and the tester's script on real processes.

**Cost.** An entry in a map for each record under way. Reading waits while a repeat with another body does.
