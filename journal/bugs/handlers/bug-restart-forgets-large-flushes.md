# A restart forgot which flushes held large rows

`restart_forgets_large_flushes`.

**Who found it.** A test, written after a reading of [the fix for large writes](../replication/bug-large-write-waits-behind-small-ones.md). We have not shown it on real processes.

**How it showed.** Large rows had piled up as far as [memory allows](../replication/bug-compaction-debt-outgrows-memory.md). After a restart more were let in, as if there were none, so a compaction could need twice that memory, or more after further restarts.

**The cause.** The size of each flush's largest write was known only to the process that had made it.

**The fix.** A start counts each flush that it finds in level 0 as holding a row of the largest size.

**Test.** `TestBugRestartForgetsLargeFlushes`.

**Cost.** If a node restarts while compaction is far behind, its large writes wait until those flushes are compacted, even if they hold only small rows.
