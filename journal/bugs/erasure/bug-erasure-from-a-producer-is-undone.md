# A call's end undid an erasure

**Found by** an independent tester: `erasure_from_a_producer_is_undone`.

**How it showed.** Of 300 customers who erased themselves by a message with `Keelhaul-Producer`, 45 to 205 kept their addresses for good.

**Cause.** The erasing draft dropped the activation's cache of its last erasure. The same draft then read its producer's epoch, which filled the cache from the rows as they were. A call's skipped sequel wrote that old position back.

**Fix.** The cache is dropped when the draft is staged, as the others are. We read those too: the list of timers, the stranger and the gaps between items change only then, the look-ahead is filled only between turns, and the names and bars err towards a read.
From cluster version 14, [a sweep repeats each actor's last erasure](../../decisions/615-finishing-erasures-that-were-undone.md).

**Test.** `TestErasureByAProducerIsNotUndoneByTheEndOfACall`, `TestErasedDataIsInNoAnswer` with a producer, and `TestErasureThatAnEarlierReleaseUndidIsFinished`.

**Cost.** That sweep, once after the upgrade and once after each restore.
