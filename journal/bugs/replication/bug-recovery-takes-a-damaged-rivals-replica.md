# A recovery took the replica of a rival's damaged disk

`recovery_takes_a_damaged_rivals_replica`.

**Who found it.** One of our testers.

**How it showed.** A node of an abandoned recovery booted with a corrupt log, and set its disk aside. The other side was then recovered again. The plan overwrote a sound replica from that disk, and a payment was gone.

**The cause.** Such a node has no table of its own, so [the check for a rival](../recovery/bug-recovery-takes-an-older-rivals-replica.md) passed it over. The table that it had set aside was compared only by its version.

**The fix.** That table is held to the same check, and no plan is made until the node has been stopped.

**Test.** `TestBugRecoveryTakesADamagedRivalsReplica`.

**Cost.** None.

**Limits.** It left [two other ways](../recovery/bug-recovery-takes-a-rivals-set-aside-disk.md), which are now closed.
