# A node that fails while a very slow one catches up stops shards for over 15 s

`slow_catch_up_outlasts_a_failover`. It is open.

**Who found it.** The simulator, with seed 9,000,079, once [its slow disks had their rounds back](../../decisions/the-slow-disks-get-their-rounds-back.md). We have not shown it on real processes.

**How it showed.** Of three nodes, one had syncs of 0.66 s. It had been down for a minute, and was still getting snapshots when another lost power for 5 s. Actors waited for up to 36 s. Nothing was lost.
The status counted the shards as under-replicated throughout, so it would have warned an operator off stopping that node.

**What is fixed.** Most of that time went into [syncing twenty small tables in turn](bug-small-tables-are-synced-in-turn.md). In that seed actors now wait for 8 s.
And a flush [synced the log for each of its tables](bug-flush-syncs-the-log-for-each-table.md). Without that, seed 9,000,004 passes in 36 courses of 36, and seeds 1, 11, 17, 79 and 187 of that series in three of three.

**What is left.** A shard that has lost one replica commits nothing until the slow one has caught up. Each snapshot takes two syncs, one install at a time.
One that came from the lost leader is followed by another, since the next leader has not kept the log. And the simulator's write-ahead log, of 384 KiB, fills up meanwhile and waits for a flush of five syncs or more.
With syncs of over 1.2 s and so small a log the disk is slower than the load. Seeds 9,000,089 and 176 have waits of 29 to 45 s, or run out of memory.
In some courses of seed 9,000,011 an operator's order got 503 from the slow node for 16 s, since that node answers only when it has saved the new table. We have not seen that since the flushes are quicker.

**A seed does repeat.** Seed 9,000,004 was said to fail about half of the time. That was over its *courses*: runs of its scenario in which we gave the scheduler other random numbers, as any change to the code does.
One build gives one trace, byte for byte, in four runs of four.

**Tried, and not kept.**

- To delete only in those spans of a small snapshot in which the disk has rows. Three runs of the 11 still failed, and it helps only a young shard, whose partitions are empty.
- To free more segments of the log with each flush. It changed nothing in seeds 4 and 17.
- 8 and 24 syncs of tables at once, in place of 16. Seed 4 failed with both.

No fix can be complete: the shard needs a second disk that has its rows, and nothing bounds how long a disk takes over a copy.

**Test.** `test/bugs/real/slow_catch_up_outlasts_a_failover.sh` plays seed 9,000,089, and is expected to fail.
