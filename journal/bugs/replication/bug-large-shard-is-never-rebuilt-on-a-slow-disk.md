# A large shard was never rebuilt on a slow disk

`large_shard_is_never_rebuilt_on_a_slow_disk`.

**Who found it.** One of our testers.

**How it showed.** A node came back empty, and its fsyncs took 1 s. The snapshot of a shard of 40 MB broke off every 10.5 s, and began again from nothing. The shard served on with two replicas.

**The cause.** The receiver syncs a table for each of the shard's spans of keys, and reads nothing meanwhile. Its sender gave up once a write had been blocked for 10 s.

**The fix** is that of [`slow_disk_gets_its_snapshot_again`](bug-slow-disk-gets-its-snapshot-again.md). The receiver says that it is at work, and the sender listens while it writes.

**Test.** `TestBugLargeShardIsNeverRebuiltOnASlowDisk`.

**Cost.** See there. It needs cluster version 8. The tables are as many as before, but [the small ones are now synced together](bug-small-tables-are-synced-in-turn.md).
