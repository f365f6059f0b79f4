# A cluster that had shrunk to two nodes passed `status --check`

`two_nodes_pass_the_check`

**Who found it.** One of our testers.

**How it showed.** One node of three died for good, and was removed as the runbook says. The check passed, so the operator restarted the next node. Every send got `minority` until it was back.

**The cause.** A shard should have as many replicas as there are members, if those are fewer than was asked for. So two nodes looked whole, though a majority of two is both.

**The fix.** The check fails on two nodes, and says to add a third.

**Test.** `TestBugTwoNodesPassTheCheck`.

**Cost.** A script that waits for the check never goes on in a cluster of two.

**What is left.** The count of under-replicated shards was [mended later](../replication/bug-two-nodes-count-no-shard-short.md). A cluster of one, or with one replica, still passes the check, since it was never meant to spare a node.
