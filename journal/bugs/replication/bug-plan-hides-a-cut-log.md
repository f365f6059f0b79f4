# A recovery's plan said nothing of a log that ended in a bad block

`plan_hides_a_cut_log`. It broke P40.

**Who found it.** One of our testers, once.

**How it showed.** Two accounts each lacked an acknowledged charge, after a plan that counted nothing as forgone or unreadable, and called no disk incomplete.
Those charges were not lost again. But a bad block that was aimed at the end of a log took its last entry, with the same silence, and one that took two cost six shipments an acknowledged fee.

**The cause.** Raft's entries move into the tables when they are large, or outlive their segment of the write-ahead log. If a bad block there held an entry that the replica had not applied,
the survey took the entry before it for the end of the log. Only damage to the write-ahead log counted as lacking the last writes.
Even that was said only of the disk that a shard restarted from. A replica that was passed over because its damage made it look short, or that only gave its log, was not mentioned.

**The fix.** The survey notes that a log is cut, and the plan says that the disk "lacks its last writes". It says so of every such replica of the shard, in the new field `cut_short` for those that it does not restart from.
The confirmation code covers both. `keelhaul disk inspect` shows the cut too.

The turns in that block are still lost, unless another replica has them. But the operator now learns of it before confirming, and can restore a backup or reconcile.
The plan cannot count them, since the block may have held the log's end.

**Test.** `TestBugPlanHidesACutLog` and `TestSalvageNamesALogThatIsCutShortAndPassedOver`.

**Cost.** A plan may warn of a block that held no further entry. No format changes.
