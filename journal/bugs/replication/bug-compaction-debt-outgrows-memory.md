# A follower whose compaction was slow went far past its memory

`compaction_debt_outgrows_memory`

**How it showed.** [Journal 105](../../decisions/105-keeping-within-memory.md) feared it. Two hosts rewrote four states of 7 MiB as fast as they could, for 40 s. Their follower had `--memory 256MiB`, and each of its reads took 30 ms.
It piled up 140 flushes, and took 440 MiB. With a sound disk it took 232.

**Cause.** A compaction or an iterator holds a block of each flush that it merges, outside any budget, and a block is as large as its largest row.
A host lets in less work while compaction is behind. Nothing slowed a follower.

**Fix.** A replica holds an entry's writes back while the debt, in flushes, times their size is over replication's share of memory. At 256 MiB a write of 7 MiB waits at a debt of 3,
and one of 16 KiB never. Its memory [is counted](bug-applies-outgrow-memory.md) meanwhile. Raft's log and votes go on, and the wait is only for compaction, which needs nothing that a replica holds.
The same follower now takes 212 MiB, and the hosts are no slower (one run each).

**Test.** `TestBugCompactionDebtOutgrowsMemory`.

**Cost.** Such a replica falls behind instead. On a host, a shard with large rows waits, with all its actors, and so do other shards whose states need the room that it holds.

**What is left.** The store's working memory is now bounded by the flushes that may wait, but it is still an estimate, and no budget is charged with it.
If the estimate is too low, that breaks P82. No run has shown it since the fix, and we know of no load to write a test with. The README tells of it as suspected.

**Attacked.** We slowed compaction on all three replicas, and made 30 writes that were each twice replication's memory, and so waited for a debt of zero.
All committed and the replicas agreed, in 20 runs. That test was too slow to keep.
By reading: any debt is above the level at which compaction begins, and the wait ends when the store closes or the disk fails. Small writes do not wait, so if they alone keep the debt up,
a large one waits for as long, and so does whatever needs the room that it holds. That was [a bug of its own](bug-large-write-waits-behind-small-ones.md).
