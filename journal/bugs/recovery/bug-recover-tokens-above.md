# `recover --tokens-above` missed some shards, and outran a later restore

`tokens_above_skips_shards_that_do_not_restart` and `restore_falls_below_a_raised_recovery`. They broke P149 and P151. No release had the flag.

**Who found it.** One of our testers.

**How it showed.** Two of five nodes were recovered with the flag, after they had missed a recovery. The tokens of 27 of 80 actors fell from 5147377342 to 2.
And a backup from before a recovery with the flag was restored with tokens below the old cluster's.

**The cause.** The flag raised only the shards that the plan restarted, and not those that still had a majority. It raised them by 64 recoveries, which is all the margin that a restore leaves.

**The fix.** The flag is gone. To mend it, a recovery would have had to restart shards that work. Even a smaller step would be of a size that the operator's token decides, and so could use up a restore's margin.

**Test.** None of its own, since the code is gone. `TestBugUnknownRecoveryOutranksAShardThatGoesOn` is the first story without the flag, and is expected to fail.

**Cost.** [`unknown_recovery_outranks_tokens`](bug-second-recovery-repeats-tokens.md) stays open, and the way round it is now a backup and `restore --tokens-above`, which raises every shard.
