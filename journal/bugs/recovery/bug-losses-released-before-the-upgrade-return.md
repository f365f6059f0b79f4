# Losses that were released before the upgrade were listed again

`losses_released_before_the_upgrade_return`.

**Who found it.** An independent tester, on real processes.

**How it showed.** Three losses were released at cluster version 11. After the upgrade and a restore, all three were listed. A further recovery did the same.

**The cause.** Such a release left only a flag in the shard's meta.

**The fix.** On reaching version 12, a shard with that flag counts its losses and records them as settled (`internal/journal/losses_inherited.go`). Backups and releases wait for that.

**Test.** `TestLossesThatWereReleasedBeforeTheUpgradeStayReleased`.

**Cost.** One more scan of a released shard, and a row in each slice of a recovered one. A backup from before version 12 still lacks the releases.

**Test of what is open.** `old_backup_lacks_its_releases`: `TestBugOldBackupLacksItsReleases` shows that such a backup lacks them, and is expected to fail.

**Since then** [its proof was checked](../../decisions/356-twelve-proofs-checked.md), and stands. It is a limit of the fault model.
