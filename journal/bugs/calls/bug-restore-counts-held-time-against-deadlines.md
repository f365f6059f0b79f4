# A restore counted an earlier hold against deadlines

**Who found it.** An independent tester, as `restore_counts_held_time_against_deadlines`. No release had it.

**How it showed.** A deposit with a deadline of 30 s was held for 35 s. After a backup, a restore and a release it timed out, with no attempt.

**The cause.** [The dates of holds](bug-expired-call-leaves-after-a-release.md) are in the cluster's table, and a backup did not have them. So the restored cluster knew only of its own hold.

**The fix.** From cluster version 12 the manifest has those dates, and a restore goes on from them as a recovery does. A hold that was in force at the backup lasts until the new cluster's release.

**Test.** `TestDeadlineStillAllowsForAHoldFromBeforeTheLoss`.

**Cost.** One more member in the manifest and in the restore's `init`, for a cluster that has had a hold.

**What is left.** A backup from before version 12, or one that an older command takes or restores, does not say that calls were held. That time counts, so a call may time out early. To take it for held would send calls whose deadlines have really passed, which is worse.

**That has ended too.** It was `hold_before_the_upgrade_uses_up_a_deadline`. Such a call is now parked, and does not time out: [decision 324](../../decisions/324-parking-calls-in-doubt.md), `TestDeadlineThatAnUndatedHoldMayHavePausedWaitsForAnOperator`.
