# A rival's set-aside disk was called no longer needed, and deleted

`rivals_set_aside_disk_is_superseded`. It broke P38.

**Who found it.** One of our testers.

**How it showed.** Two nodes were recovered apart, and the one that was given up had acknowledged a payment. It set its disk aside for a bad block, and the other side admitted it again.
The disk was marked `SUPERSEDED`, `doctor` said that it might be deleted, and after two more bad blocks the node deleted it. No file had the payment then.

**The cause.** `descendsFrom` knew a recovery by the shards' epochs, and both had given the same. The voters then compared the lengths of two different logs.

**The fix.** It also asks what `recover` asks: whether the disk's table had seen a recovery that did not lead to this one (`missedRecovery`). If so the disk stays until an operator deletes it.

**Test.** `TestBugRivalsSetAsideDiskIsSuperseded`. In the tester's script the disk now stays unmarked, with the payment.

**Cost.** Such a disk takes room until it is deleted by hand. No format changes.

**Limits.** A disk that an earlier release has marked stays marked. And [those of the check itself](../recovery/bug-unforced-recovery-escapes-the-set-aside-check.md) apply.
