# A silent voter committed a split that the recovered table had not ordered

`silent_voter_commits_a_split`. It is what [`recovery_forgets_pending_split`](bug-recovery-forgets-pending-split.md) left.

**How it showed.** In a test of seven nodes, only a leader's log had a split. It was down while the directory was recovered by force, and kept its seat. It returned before the other two voters
had elected anybody, and committed the split. Nothing then led to the upper half. By reading, a second `recover` would have found nothing to do. No turn was lost.

**Cause.** A survey cannot see a silent voter's log, and the table took no report of a split that it had not ordered.

**Fix.** Once the directory has been recovered by force, its leader takes such a split from the report of the upper half (`Table.AbsorbUnordered`). The report must be of exactly
the upper half of a row, one generation later, and under a number that is free. A cluster whose directory was never recovered is as before.

**Tests.** `TestBugSilentVoterCommitsASplit` fails without it. `TestAnUnorderedSplitIsTakenOnlyIfItFitsExactly` has what is still refused.

**Cost.** No format changes. A directory's leader of an earlier build does not take the report.

**What is left,** by reading, and untested. The recovered table may have numbered a split of its own first. The planner orders none while that voter is away, so it has only the moment
between its return and the report; or else the recovery itself restarted some shard in parts. If that split is of the same shard under another number, the upper half stays out of reach.
If it gave the same number to another shard, two groups have one number, and a node that keeps both would overwrite what it knows of one. The report is also refused if the row has missed a change of voters.
The README tells of this as suspected. It cannot happen once the shard's other voters have elected a leader and committed, so start a node that was down during a recovery only when no shard is unavailable.
