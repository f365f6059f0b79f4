# Two slow leaders could take all of a node's memory for fetches

`two_slow_leaders_take_all_fetches`.

**Who found it.** A test, written after a reading of [the fix for one slow leader](bug-narrow-fetch-stops-other-shards.md). It uses the pool alone. We have not shown it on a cluster.

**How it showed.** While large entries trickled in from two leaders, no fetch or snapshot from a third could begin. A shard that needed this replica would have waited as long.

**The cause.** One leader could have two thirds of the pool, and a second the rest.

**The fix.** Each has at most a third, as in the other pools, and there is a spare third beside them. Whoever finds that free may use it, and nobody waits for it. So one leader alone still has two thirds.

**Test.** `TestBugTwoSlowLeadersTakeAllFetches`. `TestBugOneLeaderGetsAThirdOfTheFetches` passes unchanged.

**Cost.** A node that fetches from three leaders or more may hold one more large entry, or a fifteenth more of replication's memory. Three slow leaders still delay a fourth, as some number must if memory is bounded.
