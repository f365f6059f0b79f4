# A replica with much left to apply took over, and stopped its shard

`successor_replays_backlog`

**How it showed.** A node that was back had the whole log and 30 s of it still to apply. It counted as caught up. When the leader died it won the election, and the shard waited, beside a replica that had applied everything.

**Cause.** Both the status and the election went by the log that a replica has, and not by what it has applied.

**Fix.** A replica is [up to date](bug-unreachable-replica-counts-as-whole.md) only if it applies within a second what its leader calls committed. And a new leader that is still replaying after a second
hands the shard to a replica that could serve at once (`yieldToApplied` in `internal/replication/election.go`).

To stand later while applying would not do: the replica with the backlog may have the longest log, and then nobody else can win.

**Test.** `TestBugSuccessorReplaysBacklog`, and `TestLeaderWithABacklogHandsOver`, where the leader dies before the replica has caught up.

**Cost.** Such a failover takes a second or so more than a plain one. If no other replica is up to date the shard still waits for the replay, but the status said so beforehand.
