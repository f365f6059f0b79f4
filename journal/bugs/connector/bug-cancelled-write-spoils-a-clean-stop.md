# A cancelled write made a source's stop unclean

`cancelled_write_spoils_a_clean_stop`. Fixed.

**Who found it.** A test.

**How it showed.** Now and then `resume` refused a change of ids after a stop that had left nothing applied.

**The cause.** The stop cancelled a periodic write to the bookmarks, and Kafka's client fails every record behind a cancelled one, the stop's own too. That is by reading the client, which has the very error. It was never released.

**The fix.** Such a record ends only by its time limit.

**Test.** `TestIDsChangeOnlyAfterAStopThatLeftNothingAppliedBeyondTheOffsets`, which meets the race only by chance.

**Cost.** None.
