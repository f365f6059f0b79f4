# A large write waited for as long as small ones kept compaction behind

`large_write_waits_behind_small_ones`.

**Who found it.** A test, written to attack the fix for [`compaction_debt_outgrows_memory`](bug-compaction-debt-outgrows-memory.md). We have not shown it on real processes.

**How it showed.** One shard wrote 10 MiB a second in rows of 32 KiB, and each table of a compaction took 5 s. Another shard's write of 3 MiB still waited after 30 s, at a debt of 49 flushes. Nothing was lost.

**The cause.** The larger a write, the lower the debt that it waited for, as if every waiting flush held a row like it. Small writes went on, and so the debt never got there.

**The fix.** The disk notes the largest write of each flush, and adds those up over the flushes that wait (`internal/disk/flushes.go`). A large write waits only while that sum is also more than it was ever allowed.
Small writes add next to nothing, so it waits only for earlier large ones to be compacted.

**Tests.** `TestBugLargeWriteWaitsBehindSmallOnes`. `TestBugCompactionDebtOutgrowsMemory` passes unchanged.

**Tried earlier.** To have all writes wait with one that had waited for 5 s. One actor with a large state could then stop every shard of a node.

**Cost.** The store's tables are listed after each flush and compaction. A steady stream of large writes is still held to compaction's pace, which is what bounds the memory.
