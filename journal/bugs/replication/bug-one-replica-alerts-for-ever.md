# With one replica an alert never ended, and an upgrade never went on

`one_replica_alerts_for_ever`.

**Who found it.** One of our testers.

**How it showed.** `status --check` never passed, though the runbook said to wait for it, and the gauge of under-replicated shards stayed at 1. [Our fix](bug-one-replica-counts-no-shard-short.md) caused it, and no release has it.

**The cause.** The check fails on purpose, since no node can be spared. But the gauge and the procedures relied on the same count.

**The fix.** The gauge leaves that floor out, as the log does, and both procedures say what to wait for.

**Test.** `TestBugOneReplicaAlertsForEver`.

**Cost.** A script that waits for `status --check` on such a cluster must be changed.
