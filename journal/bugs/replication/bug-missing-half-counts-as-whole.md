# A voter with no replica counted as whole

`missing_half_counts_as_whole`

**How it showed.** It was [noted](../../decisions/22-repair.md#what-churn-found) and left. A node that is down during a split may get the lower half by a snapshot. It is then a voter of the
upper half with no replica of it, and `status` counted that shard as whole.

**Cause.** A node asked only the replicas that it had whether they had caught up.

**Fix.** It goes through the shards that the table lists for it (`Config.Listed` in `internal/replication`). While one is missing it has not caught up, and after 2 s it is behind even if it was never away.
A shard with too few replicas up to send one is passed over: it counts as unavailable, and should not make the node's other shards count too.

**Test.** `TestBugMissingHalfCountsAsWhole`.

**Cost.** None found.
