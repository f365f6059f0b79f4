# A node that fails while a very slow one catches up stops shards for over 15 s

`slow_catch_up_outlasts_a_failover`. It is open.

**Who found it.** The simulator, with seed 9,000,079, once [its slow disks had their rounds back](the-slow-disks-get-their-rounds-back.md). We have not shown it on real processes.

**How it showed.** Of three nodes, one had syncs of 0.66 s. It had been down for a minute, and was still getting snapshots when another lost power for 5 s. Actors waited for up to 36 s. Nothing was lost.
The status counted the shards as under-replicated throughout, so it would have warned an operator off stopping that node.

**What is fixed.** Most of that time went into [syncing twenty small tables in turn](bug-small-tables-are-synced-in-turn.md). In that seed actors now wait for 8 s.

**What is left.** A shard that has lost one replica commits nothing until the slow one has caught up. In seed 9,000,004 that one has just started, and needs six snapshots. Each takes two syncs, one install at a time.
One that came from the lost leader is followed by another, since the next leader has not kept the log. And the simulator's write-ahead log, of 384 KiB, fills up meanwhile and waits for one or two flushes of five syncs or more.
In 11 runs of that scenario, with other random choices, actors waited for 10 to 20 s, and in six for over 15. With syncs of 1.2 s and so small a log the disk is slower than the load, and seeds 9,000,089, 176 and 187 have waits of 16 to 42 s, or run out of memory.
In some courses of seed 9,000,011 an operator's order gets 503 from the slow node for 16 s. It took effect at once, but that node answers only when it has saved the new table, behind the same flushes.

**Tried, and not kept.**

- To delete only in those spans of a small snapshot in which the disk has rows. Three runs of the 11 still failed, and it helps only a young shard, whose partitions are empty.
- To free more segments of the log with each flush. It changed nothing in seeds 4 and 17.
- 8 and 24 syncs of tables at once, in place of 16. Seed 4 failed with both.

No fix can be complete: the shard needs a second disk that has its rows, and nothing bounds how long a disk takes over a copy.

**Test.** `test/bugs/real/slow_catch_up_outlasts_a_failover.sh` plays two of the seeds, and is expected to fail.
