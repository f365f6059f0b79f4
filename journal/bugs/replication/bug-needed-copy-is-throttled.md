# A busy follower never caught up, and its failover waited for a throttled copy

`needed_copy_is_throttled`. Fixed.

**Who found it.** An independent tester.

**How it showed.** On nodes that were over 60% busy, a follower of a hot shard stayed behind for as long as the load lasted. When the host was then killed, its actor waited 17 to 34 s.

**The cause.** A follower's fetches were limited by what that node wrote itself, so a faster leader got away from it. And snapshots were limited even while commits waited for them.

**The fix.** A fetched piece counts against the limit only as far as it gains on the leader. While commits wait for a snapshot, its sender limits no copy, and says so in its offers and chunks, so that their receivers limit none either. That also clears the queue before it. An older node ignores the hint.

**Test.** `TestABusyFollowerGainsOnAShardThatWritesFasterThanItMayCopy` and `TestNoThrottleHoldsACopyThatCommitsWaitFor`.

**Cost.** A busy node that catches up does more at once. While a shard waits for a copy, other shards' commits on those two nodes may be slower.
