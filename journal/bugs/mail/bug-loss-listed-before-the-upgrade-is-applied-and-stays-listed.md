# The repeat of a loss from before the upgrade was applied, and stayed listed

`loss_listed_before_the_upgrade_is_applied_and_stays_listed`.

**Who found it.** An independent tester, on real processes.

**How it showed.** Cluster version 11 listed three charges as lost. After the upgrade a recovery lost their sender's turns. Sent again, they were applied, and an operator who made up for the list charged twice.

**The cause.** A sender learns that it has forgotten a loss by the number in the loss's row. Version 11 wrote none, and the upgrade numbered only released losses.

**The fix.** The same pass numbers the listed ones.

**Test.** The cases with "upgrade" in `TestLossesHoldWhenTheirSenderForgetsThem`.

**Cost.** A shard with such rows asks every other once, at the upgrade. Its releases and backups wait for that. A sender that is recovered before it has answered has no number to give.
