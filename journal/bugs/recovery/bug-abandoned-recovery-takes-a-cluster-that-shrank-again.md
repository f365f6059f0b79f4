# An abandoned recovery takes a cluster that has grown and shrunk again

`abandoned_recovery_takes_a_cluster_that_shrank_again`. It is a case of [`abandoned_recovery_takes_the_cluster_back`](bug-abandoned-recovery-takes-the-cluster-back.md), which is open.

**Who found it.** One of our testers, in an attack on the second attempt at that bug.

**How it showed.** The four nodes that a recovery had given up went on, admitted a fifth, and later removed it. When the recovery's survivor booted, all four stopped as removed, and it read without an acknowledged payment.

**The cause.** A later lineage wins. The attempt made an exception for a table with a member that the recovery had never heard of, but did not count those that were removed.

**Where it stands.** The attempt is undone. The tester's script shows the same whether the fifth node is removed or stays.
A third attempt, which counted removed members too, made the script hold. It was not kept, since it [lost a payment after a sound recovery](bug-given-up-nodes-that-wake-stop-a-sound-recovery.md).

**Tests.** `TestBugAbandonedRecoveryStopsAPair` and `TestBugAbandonedRecoveryTakesTheClusterBack` are expected to fail.
