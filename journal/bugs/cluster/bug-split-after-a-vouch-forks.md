# A shard that split after a vouch forked on the node that returned

`split_after_a_vouch_forks`.

**Who found it.** One of our testers suspected it, and a test showed it. It was not tried on real processes.

**How it showed.** A shard split, old folders were put back on two nodes of three and vouched for, and the shard split again. The third node returned, was not set aside, and its replica of the upper half lacked four acknowledged writes.

**The cause.** [A vouch leaps the terms](../recovery/bug-newer-disk-forks-a-vouched-majority.md), but an upper half always began at term 1, and had the number of the one that was given up. So their entries passed for the same.
The lower half would have told, but its log was truncated, and a snapshot mended it.

**The fix.** If the shard was ever vouched for, the split names its term, and the upper half's log begins in that. So even a half with no entry of its own is told apart. Each replica also starts the half in its own present term, for a split that dates from before the vouch.

**Test.** `TestBugSplitAfterAVouchForks`.

**Cost.** A field in a split's entry, from cluster version 8. Below that, only a given-up half that has committed an entry is found out. Nothing changes for a shard that was never vouched for.
