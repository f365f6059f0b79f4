# A recovery waited for ever for a directory that had no lease

Fixed. It came with [the roster's single steps](bug-both-sides-hold-the-lease.md), and was found by [a review](167-the-core-reviewed-and-eight-fixes-attacked.md).

**How it showed.** One of four nodes got a new disk. A second node was lost for good before it had confirmed that change. The cluster refused all work, as it must.
But `keelhaul recover` could not be carried out: "the directory has no leader that can act now".

**Cause.** A new disk counts toward the lease only once a quorum has saved its admission, and two of four are none. The plan did count it. It saw three survivors of four, and two of the
directory's three voters, so it left the directory to commit the recovery. That needs the lease. By reading, the same holds at any size, when the new disk is the one that would make the majority.

**Fix.** The plan asks the lease's own question (`Table.Quorum`). If the survivors would have no lease it restarts the directory, which also ends the change.

**Test.** `TestBugRecoveryCountsAProvisionalSeat` failed 10 runs of 10 without the fix.

**Cost.** In that state a plan is offered even if no shard is lost, as it is whenever the roster has no majority. It still needs the operator's confirmation. No format changed.
