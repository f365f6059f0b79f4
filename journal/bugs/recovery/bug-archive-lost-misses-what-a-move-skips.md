# A move left a gap in the archive's log

**Found by** an independent tester, as `archive_lost_misses_what_a_move_skips`. With no fault, `archive lost` lacked a tenth of the erasures.

**Cause.** A replica that had just been copied came to lead, and lacked the entries that were not yet shipped. So the shard began a generation.

**Fix.** The leader borrows those entries from another replica, and checks them by the log's sum.

**What failed.** The test then still found a gap, for a shard that was born of a split and moved at once. Such a shard now goes on from its parent's log too.

**Test.** `TestAMoveLeavesNoGapInTheLog`.

**Cost.** None; a move no longer costs a base. With one replica, or if no other answers, the gap remains, and is reported.
