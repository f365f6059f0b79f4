# A release left mail parked behind a gap, if its sender was recovered since

`release_leaves_mail_behind_a_gap`.

**Who found it.** A review.

**How it showed.** A piece was parked behind its receiver's gap, and its sender's shard was recovered. After the release it stayed parked until it was retried.

**The cause.** Only the sender's inquiry ended the doubt. A recovered sender lists the parked piece as forgotten, and no longer asks about it under that number.

**The fix.** The doubt is the receiver's own, so after a release the receiver gives its parked copy a turn. The sender's list already counts that copy as having come, so its repeat is dropped.

**Test.** `TestBugReleaseLeavesMailBehindAGap`, with a sender that has kept the piece and one that has lost it.

**Cost.** None.
