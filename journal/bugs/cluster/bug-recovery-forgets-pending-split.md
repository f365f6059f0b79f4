# After a recovery of the directory, half of a sound shard never answered

`recovery_forgets_pending_split`

**How it showed.** A leader sent a split to its two followers, and was lost with every copy of the table that ordered it. The followers were a majority, so `recover` restarted only the directory.
They then elected a leader and committed the split. The table took no report of a split that it had not ordered, so nothing led to the upper half, and its number was free for another shard.

**Cause.** The plan [fitted the table](bug-recovery-with-unheard-split.md) to the splits that the survivors had applied, and not to those that were still in their logs.

**Fix.** A survey tells of a split that is in a replica's log and not applied. The plan orders it again, under the same number, so the table is right whether the entry is committed or dropped.

**What is left.** The survey cannot see the log of a silent voter that keeps its seat. If only that one had the split, and it came back within the seconds before the others had elected a leader, it could still commit it. That [was real](bug-silent-voter-commits-a-split.md), and is fixed.

**Tests.** `TestBugRecoveryForgetsPendingSplit`, which follows the split from the logs through the survey into the plan, and `TestSalvageOrdersAgainASplitThatIsInALog`.

**Cost.** One byte of each log entry is looked at. A survey has one more field.
