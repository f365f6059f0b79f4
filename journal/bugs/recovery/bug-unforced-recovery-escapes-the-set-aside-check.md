# A recovery took the set-aside disk of one that had restarted only shards

`unforced_recovery_escapes_the_set_aside_check`. It broke P40 and P41.

**Who found it.** One of our testers, by reading [the last fix](bug-recovery-takes-a-rivals-set-aside-disk.md). Real processes then showed it.

**How it showed.** Five nodes lost two replicas of a shard, and `recover` restarted it on the third. That side then died, and the two were recovered and went on.
The third came back with a corrupt log, set its disk aside, and was admitted again. The next recovery restarted the shard from that disk, and two acknowledged payments were gone.

**The cause.** Other recoveries were known by the table's lineage, and one that leaves the directory alone does not raise that.

**The fix.** Such a recovery does leave two marks in the table: the shard's epoch, and the rows of the nodes that it gave up. Within one history neither goes back.
So there is no plan if a table that was set aside has a later epoch than a later table, or the same one above zero and a retirement which the later table has missed (`missedRestart`).
That is checked whether or not the node has been admitted again. The error says which node to stop or which folder to move.

**Tests.** `TestBugUnforcedRecoveryEscapesTheSetAsideCheck` gets a plan without the fix. `TestDiskOfAnUnforcedRecoveryIsSalvaged` takes the same disk within its own history.
The tester's script now gets the refusal, and with an emptied folder a plan that keeps all three payments.

Within one history nothing was refused: not in three recoveries on real processes, two of shards alone, with disks set aside between them, nor in 223 at random on simulated nodes, 52 of shards alone, where those that were given up came back with damaged disks.

**Cost.** A forgotten disk of such a recovery holds up a plan until it is moved, even if it would not have been chosen. So may a sound one, [until it is let count](bug-missed-removal-passes-for-another-recovery.md), if the survivors of a recovery had missed a removal, and some shard had been restarted before. No format changes.

**Limits,** by reading. A disk whose table cannot be read, or lacks the recovery, [is not always noticed](bug-unreadable-table-lets-a-rivals-disk-count.md). Nor are two recoveries of one shard that gave up the same nodes at the same version of the table, or nobody.
Running nodes [still do not see such a recovery as a rival](bug-majority-side-recovery-is-no-rival.md). Empty the folders of the side that you give up.
