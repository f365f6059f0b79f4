# A recovery revived a call whose deadline had passed

`expired_call_leaves_after_a_release` and `recovery_revives_an_expired_deadline`, found by two independent testers: a deposit's deadline passed during an outage. The operator recovered, and released the calls, and the bank took it.

**Cause.** The table had the date of a release, and not that of the hold's beginning. So all the time since the call's last attempt counted as held. A restore did the same with the backup's age.

**Fix.** From cluster version 12, a recovery or a restore notes its date in the table, which keeps the last 16 holds. A hold moves only a deadline that had not passed when it began, and only by its own length.
The call stays in the list while calls are held, and ends at the release, with `MayHaveActed`. A hold that begins before version 12 has no date, and counts as before.

**Tests.** `TestDeadlineThatPassedBeforeTheHoldStaysPassed`, `TestDeadlinePausesUnderEachOfTwoHolds`.

**Cost.** One more field in the table's settings.

**That has ended too.** It was `hold_before_the_upgrade_revives_a_deadline`. Such a call is now parked once its deadline may have passed: [decision 324](../../decisions/324-parking-calls-in-doubt.md), `TestDeadlineThatAnUndatedHoldMayHavePausedWaitsForAnOperator`.
