# A recovery dropped the turns of a shard whose split the sound replica had missed

`missed_split_is_not_replayed`. It is what [`damaged_log_is_not_replayed`](bug-damaged-log-is-not-replayed.md) left, and broke P9 and P38.

**Who found it.** A test.

**How it showed.** Of three replicas one was lost, one had missed a split, and one had a bad block in the upper half. The actors in that block went back to before the split, although the damaged disk's logs had every turn since.

**The cause.** A replay took one log. These turns lie in two: the parent's up to the split, and the upper half's from its first entry.

**The fix.** A survey of a disk that was set aside finds, for each log that is whole, the entry of its parent's log that gave birth to it, and so on back (`parentLogs`, in `internal/replication/outline.go`).
If one of those logs joins the keeper's, the donor sends them in turn, and the keeper numbers them as one. That gives the rows which the donor had: a split moves no row, the upper half inherits
the shard's `Meta`, and the machine never sees an index or a term. What the parent did after the split is left out, since its fences would shut out the upper half's host.

The first attempt needed the split's entry on the donor. Real processes showed that this is often gone: if the keeper had acknowledged it, and died before it learnt of the commit, the others have truncated it.
The keeper's own copy of the entry then serves, if its log has the first entry that the donor has left.

**Test.** `TestBugMissedSplitIsNotReplayed`, `TestReplayLeadsThroughTwoSplits` and `TestReplayFromASplitThatOnlyTheKeeperStillHas`. It was also run by hand on real processes, with a node that was paused as a fourth joined, and a real bad block.

**Cost.** Cluster version 8, for a field in a survey's answer and one in the request for a log. Below it the plan is as before, and says what it forgoes.

**What is left.** The donor must still have all that the keeper lacks, and so the upper half's log from its first entry. Otherwise there is [a gap](bug-log-beyond-a-gap-is-not-replayed.md).
