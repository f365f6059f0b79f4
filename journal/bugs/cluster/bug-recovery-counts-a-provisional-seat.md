# A recovery waited for ever for a directory that had no lease

Fixed. It came with [the roster's single steps](bug-both-sides-hold-the-lease.md), and was found by [a review](../../decisions/167-the-core-reviewed-and-eight-fixes-attacked.md).

**How it showed.** One of four nodes got a new disk. A second node was lost for good before it had confirmed that change. The cluster refused all work, as it must.
But `keelhaul recover` could not be carried out: "the directory has no leader that can act now".

**Cause.** A new disk counts toward the lease only once a quorum has saved its admission, and two of four are none. The plan did count it. It saw three survivors of four, and two of the
directory's three voters, so it left the directory to commit the recovery. That needs the lease. By reading, the same holds at any size, when the new disk is the one that would make the majority.

**Fix.** The plan asks the lease's own question (`Table.Quorum`). If the survivors would have no lease it restarts the directory, which also ends the change.

**Test.** `TestBugRecoveryCountsAProvisionalSeat` failed 10 runs of 10 without the fix.

**Cost.** In that state a plan is offered even if no shard is lost, as it is whenever the roster has no majority. It still needs the operator's confirmation. No format changed.

**Attacked**, by someone else. The old disk was kept running behind a cut, and the silent nodes were cut off with it just as the new disk was admitted. `recover` was then confirmed, as it must never be during a cut.

- With 4 or 6 nodes (30 runs) the other side never had the lease, and no shard had two groups.
- With 7 nodes (20 runs) the other side was four of the old roster, and kept its lease. **Both sides then had the lease, and both served shards that the plan listed**, but never one that it did not list.
  Without the fix that recovery fails (3 runs of 3), but only through the bug. Three of seven nodes with no new disk get a second lease from `recover` with or without the fix.
  Mind that the new disk makes the smaller side look like most of the cluster.
- After the heal, the old disk and the nodes that the plan gave up had no lease, and every cluster became whole.

The fix stays. The survivors cannot tell that cut from a loss, and to refuse would leave a cluster that has really lost those nodes with no way out. The fix's test passed 141 runs of 141.
