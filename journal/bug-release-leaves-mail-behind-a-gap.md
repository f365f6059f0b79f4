# A release leaves mail parked behind a gap, if its sender was recovered since

`release_leaves_mail_behind_a_gap`.

**Who found it.** A review.

**How it showed.** A piece is parked behind its receiver's gap, and its sender's shard is recovered. After the release it stays parked until it is retried.

**The cause.** The sender lists the parked piece as forgotten, and no longer asks about it under that number. Only pieces that the sender itself had doubted are withdrawn.

**The fix.** None. The bug is **open**, and no fix has been tried. A withdrawal would have to differ from the inquiry that ends a doubt.

**Test.** `TestBugReleaseLeavesMailBehindAGap`, which is expected to fail.

**Cost.** None.
