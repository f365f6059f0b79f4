# A recovery took a rival's set-aside disk by two other ways

`recovery_takes_a_rivals_set_aside_disk`. It broke P40 and P41.

**Who found it.** One of our testers, by reading [the last fix](../replication/bug-recovery-takes-a-damaged-rivals-replica.md). Real processes then showed it.

**How it showed.** A node of an abandoned recovery had a corrupt log, and set its disk aside. When the other side was recovered, the shard restarted from that disk, and an acknowledged payment was gone. That was so

- if the coordinator had set its own disk aside too;
- if the other side had admitted the node again, even a side that had never been recovered, and even if the node had since set that disk aside as well.

**The cause.** A table that was set aside was compared only with the coordinator's own, and only if its node had no other. The rival's replica has the later epoch, and wins.

**The fix.** The survey compares those tables once all have come, and also with the newest of them (`checkSetAsideTables`).
And a node compares each disk that it has set aside with the disks that it has had since (`checkAbandoned`). If one of those is a rival, or has missed a recovery that the old one had seen, there is no plan.
The error names the folder, which the operator moves away, or lets count.

**Test.** `TestBugRecoveryTakesARivalsSetAsideDisk`. On real processes all four cases lost the payment before, and none does now.

Within one history nothing was refused: not in three recoveries on real processes, with disks set aside before each, nor in 160 at random on simulated nodes, where those that were given up came back with damaged disks.

**Cost.** A forgotten disk of an abandoned recovery holds up a plan until it is moved, even if it would not have been chosen. No format changes.

**Limits.** A node of an earlier release does not check its own disks. A disk whose table cannot be read [may still count](bug-unreadable-table-lets-a-rivals-disk-count.md). Empty the folders of the side that you give up.
