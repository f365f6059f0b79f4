# A replica that missed a split kept the other half down

`stale_half_keeps_its_other_half_down`.

**Who found it.** One of our testers.

**How it showed.** A node missed a split, and came back when the lower half had been rebuilt elsewhere, and a second node was down. The upper half had two of its three replicas up, and did not serve for 64 s.

**The cause.** The node still had the unsplit shard, which no leader would bring to the split, and so it refused the upper half's snapshot. It would delete that replica only once all of the lower half's voters had confirmed, and one of those was down.

**The fix.** A dismissed replica that covers a shard which its node is to have becomes a remnant at once. That frees its slices and keeps its rows, which are still deleted only on the voters' word, or replaced by a snapshot.

**Test.** `TestBugStaleHalfKeepsItsOtherHalfDown`. On real processes the shard served after 3 s.

**Cost.** That replica stops voting on the table's word, before all of the lower half's voters have said that they know of its removal. It can never vote again, so this is safe, but one that has not heard of the removal cannot use its vote.
