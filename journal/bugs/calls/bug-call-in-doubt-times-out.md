# A sound call timed out while it was parked

`call_in_doubt_times_out`.

**Who found it.** A review of what the journal had admitted.

**How it showed.** The upgrade of a cluster that had once been restored parked its unnamed calls, and they ended at their deadlines, unsent.

**The cause.** A hold stopped deadlines, and the parking that follows it did not.

**The fix.** A call that is parked for a doubt loses its deadline. The first try kept the time that it had left, but such a call stays parked until it has a result, so nothing would have used that. A doubt about an erasure, which is no part of a repair, leaves the deadline as it was.

**Test.** `TestDeadlineStopsWhileACallIsInDoubt`.

**Cost.** Such a call waits for the operator, however late that makes it.
