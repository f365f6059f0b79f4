# A node that fails while a very slow one catches up stops shards for over 15 s

`slow_catch_up_outlasts_a_failover`. It is open.

**Who found it.** The simulator, with seed 9,000,079, once [its slow disks had their rounds back](the-slow-disks-get-their-rounds-back.md). We have not shown it on real processes.

**How it showed.** Of three nodes, one had syncs of 0.66 s. It had been down for a minute, and was still getting snapshots when another lost power for 5 s. Actors waited for up to 36 s. Nothing was lost.
The status counted the shards as under-replicated throughout, so it would have warned an operator off stopping that node.

**The cause.** The rebooted node does not vote until it has heard from both others, so each shard needs the slow one. A snapshot of over 2 MiB is staged as one table for each span of keys,
most of them empty, and each is synced in turn. That is over 20 syncs, or 15 s here, and a node installs one snapshot at a time.

**Why it is open.** Two fixes were considered, and neither was built. To sync the tables together could make a disk that queues them count as stalled.
To leave out an empty span's table needs proof that the disk has nothing there, also after a crash, and a mistake would bring deleted rows back.

**Test.** `test/bugs/real/slow_catch_up_outlasts_a_failover.sh` plays the seed, and is expected to fail.
