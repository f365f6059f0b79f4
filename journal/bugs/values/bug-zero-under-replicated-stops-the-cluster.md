# With no shard under-replicated, stopping a node stopped the cluster

`zero_under_replicated_stops_the_cluster`

**Who found it.** One of our testers.

**How it showed.** One node of four died, and its replicas were rebuilt. The count was zero, so the operator replaced the next disk, as the documents allow. Every send then got `minority`.

**The cause.** The count looked at each group's replicas, and not at the roster, in which a dead member counts until it is removed.

**The fix.** `internal/directory/spare.go` has the rule for taking a disk away. While the roster's majority needs every living member, the count stays at 1 or more and `/v1/cluster` says `thin_roster`. `doctor` then says to remove the dead first. In a minority it names the members that are back on empty disks, and the way out.

**What is left.** A cluster of one or two nodes, or with one replica, can never spare a node, and still counts zero.

**Test.** `TestBugZeroUnderReplicatedCountsTheRoster`.

**Cost.** With one dead of four, or three of eight, the count no longer returns to zero when the repair ends. A node's `replicas` and the shards' `moving` show that end.
