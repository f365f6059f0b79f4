# A restore listed released losses again

`restore_lists_released_mail_as_lost`.

**Who found it.** An independent tester, on real processes.

**How it showed.** Three lost charges were made up for and released. After a restore, or another recovery, they were listed again.

**The cause.** A release left nothing in the rows, and each scan counts all that a pair has ever lost.

**The fix.** A release adds each loss to a row in the receiver's slice, which a scan subtracts. That row goes back in time together with the receiver, [even if the making up does not](../replication/bug-released-losses-return-with-a-lagging-replica.md).

**Test.** `TestBooksBalanceThroughDrawnRecoveriesAndReleases`.

**Cost.** A row for each pair with a loss. It needs cluster version 12, and knows nothing of recoveries and releases before that.
