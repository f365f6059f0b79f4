# A recovery that was abandoned takes the cluster back

`abandoned_recovery_takes_the_cluster_back`. It is open, and breaks P9, P13 and P41.

**Who found it.** One of our testers.

**How it shows.** One node of three is recovered, a second joins it, and both die. The two that were given up are repaired, go on as the cluster, and admit two more.
When the recovery's second node boots, all four stop for good, although it has no quorum. That is new with [the fix for a pair that was given up](bug-given-up-pair-serves-beside-the-cluster.md),
which stays since that pair lost turns after a sound recovery. When the survivor boots, two of them go over to it and answer without an acknowledged payment, as in earlier releases.

**The cause.** A later lineage wins over a table that has had no recovery of its own. These nodes see what they would see if the recovery were wanted, and its survivor had missed an admission. Nothing records which the operator meant.

**The attempts.** We built three rules by which a table that has a member of which the later one never heard is that one's [rival](bug-recovered-on-both-sides.md).

1. It never yields. Where the recovery was wanted, the node that it had missed then never joined it.
2. It yields only while a quorum of the recovery runs, and none of its own side. The test passed, and a tester then showed four faults on real nodes.
   After a sound recovery, the nodes that were given up never saved their removal, and [acknowledged a payment that was lost](bug-given-up-nodes-serve-after-meeting-the-recovery.md), and the node that was missed did not join.
   After an abandoned one, a single death still handed the cluster over, and a node that restarted waited for a table that it refused.
3. As the second, but removed members count too, a node that has refused goes on refusing, and none waits for the table of a dead peer.
   On real nodes that mended [the single death](bug-one-death-hands-the-cluster-to-an-abandoned-recovery.md), [the restart](bug-restarted-node-waits-for-a-table-that-it-refuses.md) and [a cluster that shrank again](bug-abandoned-recovery-takes-a-cluster-that-shrank-again.md).
   But nodes that had hung [still stopped a sound recovery](bug-given-up-nodes-that-wake-stop-a-sound-recovery.md), and acknowledged a payment in the old history.

All harm an operator who did as the documents say, to help one who did not. None was kept.

Nodes could ignore a recovery that has no quorum. That was not built: a pair that was rightly given up would then acknowledge turns, which are lost, while the cluster is down. A stop is the lesser harm.

**Tests.** `TestBugAbandonedRecoveryTakesTheClusterBack` and `TestBugAbandonedRecoveryStopsAPair` are expected to fail. So is `TestBugRivalPairAnswersAtBoot`, in which the nodes of a rival [answer for a moment](bug-rival-answers-at-every-boot.md).

**Later.** Since [every recovery founds a history](../../decisions/194-every-recovery-founds-a-history.md), no disk is changed and one `recover` undoes it. What is left is open as `abandoned_recovery_answers_until_it_meets`.
