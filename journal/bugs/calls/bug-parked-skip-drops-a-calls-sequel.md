# `parked skip` dropped the sequel of a parked call

`parked_skip_drops_a_calls_sequel`.

**Who found it.** An independent tester.

**How it showed.** The command succeeded, the sequel never ran, and the call could no longer be answered.

**The cause.** The skip made up a result, and then recorded the sequel as skipped too. The manual only warned of it.

**The fix.** It ends the call as `calls skip` does, so the sequel gets `Unanswered`.

**Test.** `TestParkedCallThatIsSkippedRunsItsSequel`.

**Cost.** None.
