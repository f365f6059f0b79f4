# Two groups served one shard after a forced recovery

`given_up_nodes_revive_the_old_group`

**How it showed.** Three of five replicas hung, and the shard was recovered on the fourth. When the three woke they elected the fifth, whose copy from
the keeper had not come yet. It acknowledged payments, which that copy then overwrote.

**Cause.** A replica of the old group ran until something replaced it, although its node knew of the recovery.

**Fix.** A replica stops as its node adopts a table with a later epoch for its slices, and is stopped again whenever it is opened (`internal/replication/obsolete.go`).
It keeps its rows. No snapshot of an old epoch is taken.

A node that wakes has the old table for a moment, and the three could have elected one of themselves. So nodes that know it to be retired
no longer help it to a majority lease. Their answers carry only the table's version. The plan also gives up the silent nodes that the shard was moving to, since those may have been promoted unseen.

**What is left.** Nodes that were given up and are a majority of the old roster can work on until they hear of the recovery. That is a recovery during a cut, which
[nothing can make safe](../../decisions/24-forced-recovery.md).

**Tests.** `TestBugGivenUpNodesReviveTheOldGroup`, `TestARetiredNodeGetsNoLeaseFromThoseThatKnow`.

**Cost.** A look at each of a node's replicas for each version of the table. Not measured.

**What failed.** At first a retired node was still asked in return. Two retired nodes then asked each other for ever.
