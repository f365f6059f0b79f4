# A recovery that had been abandoned took the cluster back

`abandoned_recovery_takes_the_cluster_back`. It broke P9, P13 and P41.

**Who found it.** One of our testers.

**How it showed.** One node of three was recovered, a second joined it, and both died. The two that had been given up were repaired, went on as the cluster, and admitted two more.
When the recovery's second node booted, all four stopped for good, although it had no quorum. That was new with [the fix for a pair that was given up](bug-given-up-pair-serves-beside-the-cluster.md).
When its survivor booted, two of them went over to it and answered without an acknowledged payment, as in earlier releases.

**The cause.** A later lineage won unseen over a table that had had no recovery of its own.

**The fix.** A table that has a member of which the later one has never heard is that one's [rival](bug-recovered-on-both-sides.md) (`outgrew`). Its nodes keep it, change nothing on disk,
and refuse only while a quorum of the recovery is in reach.

The survivors of a recovery that is wanted may merely have missed an admission. So a node still follows them if it has a seat among them, or if a quorum of theirs runs and none of its own side (`refuses`).

**Tests.** `TestBugAbandonedRecoveryTakesTheClusterBack`, and `TestNodeWhoseAdmissionTheSurvivorMissedJoinsIt` for the other case.

**Cost.** No format changes. If the survivors missed an admission, and a quorum of those that were given up returns together, these now say "two histories" and not that they were removed.
They can stop the recovered side while they run, and serve while it is out of reach. A node of an earlier release still follows the later lineage.

**What is left** is [open](bug-abandoned-recovery-takes-a-lone-node.md).
