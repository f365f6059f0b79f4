# A removal went by a table that had missed a move

`removal_trusts_a_stale_table`.

**Who found it.** A review of the code, and then a test. We have not shown it on real processes.

**How it showed.** A replica moved while the directory took no reports. Then the newcomer and another voter went down. By the table the shard still had its majority,
so `keelhaul node remove` gave up a disk that the shard needed, where it promises to refuse. With both gone only a forced recovery is left, which may lose turns.

**The cause.** The table learns of a move only from the shard's leader, and a shard without a majority has none.

**The fix.** Before a removal the directory's leader asks all running nodes for their replicas, and judges by the latest voters that any of them knows.

**Test.** `TestBugRemovalTrustsAStaleTable`.

**Cost.** A call to each node and a sync there, beside the calls that a removal made already, and within their 2 s. A node that does not answer in time is passed over. The call is not new, so no version is needed.
