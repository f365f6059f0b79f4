# A slow disk stopped all its replicas for half a minute after each snapshot

`small_tables_are_synced_in_turn`.

**Who found it.** The simulator, with seeds 9,000,001, 04, 11, 17 and 79. We have not shown it on real processes.

**How it showed.** One disk took 0.45 to 1.2 s for a sync. Its node took no entries for up to 63 s at a time, so its moves did not end, and shards that needed it stood still.
Seed 17 ran for so long, with so many retries, that it used up the simulator's 3 GiB. That runs without a garbage collector.

**The cause.** No table holds two partitions. A snapshot is staged as a table for each, and a small one deletes in each, so that the next flush writes 21. Each was synced before the next was begun.
Meanwhile the write-ahead log reached its limit, and its brake held up every shard of the node. Those then needed snapshots again.

**The fix.** A table of up to 1 MiB is synced in the background, beside up to 15 others. Nothing is written to the manifest until all that were closed before are on the disk (`internal/disk/tablesyncs.go`).
And a replica that is stopped for a snapshot no longer waits for other replicas' syncs, if it has none of its own. That was one of the three in each install.

**Tests.** `TestBugSmallTablesAreSyncedInTurn`, `TestTableThatFailsToSyncIsNoPartOfTheStore` and `TestBugInstallWaitsForOtherShards`. The five seeds passed, but 04, 11 and 17 have no margin, and fail in other courses: see [what is left](bug-slow-catch-up-outlasts-a-failover.md).

**Cost.** Up to 16 more open files. File systems commit concurrent syncs together. On one that serves them strictly in turn, a sync of the log may wait behind 16, and if each takes over 0.12 s the disk counts as stalled for that moment.
We had no such disk to measure. No format changed.
