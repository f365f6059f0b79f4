# `AfterLoss` missed a recovery under an earlier release

`after_loss_misses_an_earlier_recovery`.

**Who found it.** An independent tester, on real processes.

**How it showed.** After the upgrade of a cluster in which two shards of six had been recovered, it was false on the other four.

**The cause.** Such a recovery left no hold and no release, and each shard looked only at its own epoch.

**The fix.** It is true if any shard of the table has an epoch.

**Test.** `TestEveryShardIsAfterALossIfOneWasRecovered`.

**Cost.** In such a cluster, `MayHaveActed` and the parking of an erased actor's calls now apply to every shard, as documented.
