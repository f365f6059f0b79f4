# A recovery kept a half-loaded shard

`recovery_keeps_a_half_loaded_shard`.

**Who found it.** An independent tester, on real processes.

**How it showed.** A node died while a restore loaded, and later became a keeper. 620 shipments had their states without their ids, and counted a payment twice.

**The cause.** A backup's rows come in the order of their kinds, so a part of them is no earlier state. The plan refused only while the table said that the restore ran.

**The fix.** A survivor says of each replica, running or set aside, whether it has a fence, applied or in its log. In a restored cluster the plan refuses a keeper that has none.

**Test.** `TestReplicaThatMissedTheEndOfARestoreIsNoKeeper`.

**Cost.** A replica that has every row and lacks only the fence is refused too; the backup has all that it has. The survey's answer has one more field. The keeper and the node that is asked must both run this release.
