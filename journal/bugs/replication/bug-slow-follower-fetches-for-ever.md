# An emptied node on a slow disk was never rebuilt under load

`slow_follower_fetches_for_ever`.

**Who found it.** One of our testers.

**How it showed.** A node came back with an empty folder on a disk whose fsyncs took 1.4 s. With 32 busy shards, a third of them still lacked their replica after 140 s, and that number no longer fell.

**The cause.** A follower that is behind fetches up to the entries that its leader has in memory, and is pushed the rest once it has synced that piece. But the leader kept entries for only a second. So a slow follower always had more to fetch.
A node catches up on four shards at a time, and those that never finished kept others from their turns, which then [never met a learner's round](bug-slow-learner-is-never-promoted.md).

**The fix.** After such a fetch the leader keeps the later entries in memory until the piece is acknowledged, for 5 s at most (`joining` in `internal/replication/feed.go`). On real processes the node was rebuilt in 76 s, in one run.

**Test.** `TestBugSlowFollowerFetchesForEver`.

**Cost.** Up to 5 s of a shard's entries stay in memory, within the budget that they had. No format changes. A rebuild still takes a sync for each shard, one after another.
