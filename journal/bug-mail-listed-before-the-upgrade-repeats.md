# Mail that was listed at version 11 was applied twice at version 12

`mail_listed_before_the_upgrade_repeats`.

**Who found it.** An independent tester, on real processes.

**How it showed.** A recovery at cluster version 11 lost the move of ten timers, and their firing. After the upgrade they fired as first set: 20 charges for 10 invoices, with none parked and no release.

**The cause.** Mail of another root is parked by rows that a scan writes only from version 12. Nothing made them for an earlier list.

**The fix.** A shard whose list has not been released makes them before any mail leaves at version 12, and every recovered shard notes whom to ask about them. The old list has no digest of a body alone, so such a piece is like any with its sender, receiver and name. Releases and backups wait for that step.

**Test.** `TestBugMailListedBeforeTheUpgradeRepeats`. `TestNewsPassesOnceAListFromBeforeTheUpgradeIsReleasedOrStruckOff` shows that nothing else is parked.

**Cost.** A cluster with an unreleased list has its recovered shards' mail parked from the upgrade until `keelhaul mail release`. So has one that was restored from a backup of version 11 with traced mail, since that lacks the release.
