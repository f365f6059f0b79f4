# A loss that its sender forgot before the upgrade is applied, and stays listed

`loss_forgotten_before_the_upgrade_repeats`.

**Who found it.** A review, and then a test.

**How it shows.** Cluster version 11 lists a message as lost, and a second recovery at that version loses the turn that sent it. Sent again, even after the upgrade, it is applied and stays listed. An operator who makes up for it has it twice.

**The cause.** A sender learns of such losses only in a scan at version 12. The upgrade begins none, and numbers the loss by what the sender now remembers.

**The fix.** A shard that version 11 recovered, and that nobody released, parks all its mail until a release: see [journal 320](../../decisions/320-mail-waits-for-a-release.md). A repeat that came before this release stays applied.

**Test.** `TestShardThatVersion11RecoveredParksItsMailUntilARelease`.
