# A distant node's turns never came in the feed

`far_shards_never_get_into_the_feed`.

**Who found it.** An independent tester.

**How it showed.** With one node 140 ms away and the near ones busy, a reader that did not wait got none of its turns in 45 s.

**The cause.** Every page gave up on that node's shards 200 ms after a near one had news. They needed 280.

**The fix.** A node remembers how long each shard took, and doubles that whenever it leaves one out. Pages wait so much longer for a shard whose long poll has been answered. One that is slower than 2 s is read without being asked first.

At first the wait grew only for shards that had been heard from. A reader then still had not caught up after 10 s with a shard 1 s away.

**Test.** `TestDistantShardIsReadBesideBusyOnes`.

**Cost.** A page that is not full takes as long as its most distant shard.
