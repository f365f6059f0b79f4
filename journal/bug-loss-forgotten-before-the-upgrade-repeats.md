# A loss that its sender forgot before the upgrade is applied, and stays listed

`loss_forgotten_before_the_upgrade_repeats`. It is **open**.

**Who found it.** A review, and then a test.

**How it shows.** Cluster version 11 lists a message as lost, and a second recovery at that version loses the turn that sent it. Sent again, even after the upgrade, it is applied and stays listed. An operator who makes up for it has it twice.

**The cause.** A sender learns of such losses only in a scan at version 12. The upgrade begins none, and numbers the loss by what the sender now remembers.

**What a fix needs.** None was built; [a recovery after the upgrade](bug-unnumbered-loss-is-applied-and-stays-listed.md) is covered. The receiver would have to mark the losses that it numbers, and each recovered sender ask every shard for those before mail leaves at version 12.
So one shard that is down would stop that mail in the middle of an upgrade. A repeat that came at version 11 would still be applied.

**Test.** `TestBugLossForgottenBeforeTheUpgradeRepeats`, which is expected to fail.
