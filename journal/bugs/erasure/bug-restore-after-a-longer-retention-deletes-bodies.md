# A restore after a longer retention erased bodies early

`restore_after_a_longer_retention_deletes_bodies`, found by an independent tester. After `set retention` had lengthened it, a restored cluster at once erased bodies
that `ShortenRetention` still promised, and their refused messages could not be redone.

**Cause.** A backup has no spells. The restored shard counted the backup's eras by the new length, and so took them for far older than they were.

**Fix.** They count by the least retention that the cluster has had, which every backup carries. No era was ever shorter.
It is the rule of [the other bug](bug-retention-taken-back-drops-history.md): time is never counted by a length that may not have held for it.

**Test.** `TestARestoredShardTakesNoTurnForOlderThanItIs`, over 300 random series of retentions.

**Cost.** If the retention was ever shorter, a backup's bodies go late: at worst as if their turns had been taken at the restore.
