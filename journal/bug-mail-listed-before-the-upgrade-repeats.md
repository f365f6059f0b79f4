# Mail that was listed at version 11 is applied twice at version 12

`mail_listed_before_the_upgrade_repeats`. It is **open**.

**Who found it.** An independent tester, on real processes.

**How it showed.** A recovery at cluster version 11 lost the move of ten timers, and their firing. After the upgrade they fired as first set: 20 charges for 10 invoices, with none parked and no release.

**The cause.** Mail of another root is parked by rows that a scan writes only from version 12. Nothing makes them for an earlier list.

**What was tried.** A shard whose list had not been released made those rows before any mail left at version 12. The old list has no digest of a body alone, so such a piece was like any with its sender, receiver and name. That passed the test and the tester's script. It was not kept, since it built on [the parking of all mail until a release](bug-shared-work-with-another-body-repeats.md), which had faults of its own. It needs writing again without that. Commit be7a8789 has it: keep `addAlikeRows`, `upgrade` and `unknownContent`, and drop `copyUnreleased`, `hasInheritedPieces` and `HeldForTraced`.

**Test.** `TestBugMailListedBeforeTheUpgradeRepeats`, which is expected to fail.
