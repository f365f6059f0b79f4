# Mail that was listed at version 11 was applied twice at version 12

`mail_listed_before_the_upgrade_repeats`.

**Who found it.** An independent tester, on real processes.

**How it showed.** A recovery at cluster version 11 lost the move of ten timers, and their firing. After the upgrade they fired as first set: 20 charges for 10 invoices, with none parked and no release.

**The cause.** Mail of another root is parked by rows that a scan writes only from version 12. Nothing made them for an earlier list.

**The fix.** A shard whose list has not been released makes them before any mail leaves at version 12. The old list has no digest of a body alone, so such a piece is like any with its sender, receiver and name.
Each piece's row says whether that has been done, so no later recovery or restore undoes a release. A first attempt, be7a8789, built on [the parking of all mail](bug-shared-work-with-another-body-repeats.md), and went with that.

**Test.** `TestBugMailListedBeforeTheUpgradeRepeats`, `TestSkipReservesMailThatWasListedBeforeTheUpgrade` and `TestNewsPassesOnceAListFromBeforeTheUpgradeIsReleasedOrStruckOff`.

**Cost.** With an unreleased list from version 11, news of a listed route and name is parked from the upgrade until `keelhaul mail release`. So it is after the restore of a backup of that version, which lacks the release.
Each new host of a recovered shard reads its list once before mail leaves.
