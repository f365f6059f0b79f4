# A silent voter committed a split that the recovered table had not ordered

`silent_voter_commits_a_split`. It is what [`recovery_forgets_pending_split`](bug-recovery-forgets-pending-split.md) left.

**How it showed.** In a test of seven nodes, only a leader's log had a split. It was down while the directory was recovered by force, and kept its seat. It returned before the other two voters
had elected anybody, and committed the split. Nothing then led to the upper half. By reading, a second `recover` would have found nothing to do. No turn was lost.

**Cause.** A survey cannot see a silent voter's log, and the table took no report of a split that it had not ordered.

**Fix.** Once the directory has been recovered by force, its leader takes such a split from the report of the upper half (`Table.AbsorbUnordered`). The report must be of exactly
the upper half of a row, one generation later, and under a number that is free. A cluster whose directory was never recovered is as before.

**Tests.** `TestBugSilentVoterCommitsASplit` fails without it. `TestAnUnorderedSplitIsTakenOnlyIfItFitsExactly` has what is still refused.

**Cost.** No format changes. A directory's leader of an earlier build does not take the report.

**Attacked,** by someone who did not write it. Its author suspected that the recovered table might number a split of its own first. That was real, and both stranded half of a shard and
overwrote a replica of another. It is [fixed too](../recovery/bug-recovered-table-reuses-a-number.md), and what is left of both is told there.

The sabotage row "a recovery orders again a split that is in a log" had been aimed at a unit test, because this fix let `TestBugRecoveryForgetsPendingSplit` pass without that safeguard.
The sabotage was the same, but the way from the log through the survey was no longer tested: with the field dropped from the survey, the directory's tests of splits all passed.
That test now looks at the plan as well, fails with the field dropped, and is the row's aim again.
