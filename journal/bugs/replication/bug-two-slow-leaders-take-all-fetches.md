# Two slow leaders could take all of a node's memory for fetches

`two_slow_leaders_take_all_fetches`.

**Who found it.** A test, written after a reading of [the fix for one slow leader](../cluster/bug-narrow-fetch-stops-other-shards.md). It uses the pool alone. We have not shown it on a cluster.

**How it showed.** While large entries trickled in from two leaders, no fetch or snapshot from a third could begin. A shard that needed this replica would have waited as long.

**The cause.** One leader could have two thirds of the pool, and a second the rest.

**The fix.** Each has at most a third, as in the other pools, and there is a spare third beside them. Whoever finds that free may use it, and nobody waits for it. So one leader alone still has two thirds.

**Test.** `TestBugTwoSlowLeadersTakeAllFetches`. `TestBugOneLeaderGetsAThirdOfTheFetches` passes unchanged.

**Cost.** A node that fetches from three leaders or more may hold one more large entry, or a fifteenth more of replication's memory. Three slow leaders still delay a fourth, as some number must if memory is bounded.

**A test that failed by luck.** `TestFollowerWithAStuckDiskTakesNoMoreThanItsMemory` failed 7 runs of 563, with 41 entries where 40 are allowed.
Its 40 KiB of memory keep logs so short that the follower may get new shards by snapshot, and in one run of 20 it still lacked some when its disk was stalled.
It then had larger windows for fewer shards, and fetched two pieces of 8 KiB at once. That is within the bound in `memory.go`, since each counts as a third of a pool of 8 KiB. On a real node a third holds a whole piece of small entries.
The test now stalls the disk only once the follower has every shard and has answered each leader. Its limit and load are unchanged. It took exactly 8 entries in each of 1,095 runs, and fails 30 of 30 with the window broken.
The person who checked that change found that a missing shard is not the whole cause: in 46 of 104 failures the follower had them all. It takes both the spare third above and pieces that are larger than this test's pools. Without either, 400 runs passed.
