# A frozen primary woke, and served after a promotion

`frozen_primary_serves_after_a_promotion`

**Who found it.** An independent tester.

**How it showed.** All nodes were paused and taken for dead. Woken, they repeated up to 40 calls. Without their bucket they also acknowledged some 2,000 sends, which were lost.

**The cause.** A node kept its finding of no seal for the life of its process.

**The fix.** A node hosts only while it has [the lease](../../decisions/620-a-lease-on-the-archive.md), and loses that with its majority.

**Test.** `TestAPrimaryThatWakesHostsNothingBeforeItHasWritten`, `TestTwoClustersNeverBothAcknowledge`, and `TestAPrimaryAndItsSuccessorNeverBothAcknowledge` in the simulator.

**Cost.** A primary with a standby stops after three minutes without its bucket. One that was paused or cut apart as a whole needs the bucket at once.
