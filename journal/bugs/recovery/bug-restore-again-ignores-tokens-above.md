# A restore that was run again dropped its flags

`restore_again_ignores_tokens_above`

**Who found it.** One of our testers.

**How it showed.** A restore was begun without `--tokens-above`, interrupted, and run again with it. It said "Restored", and the cluster issued tokens below the one given. `--replicas` and `--shards` were dropped likewise.

**The cause.** The flags go only into the request that founds the cluster. If that was founded already, only the backup's id was compared.

**The fix.** [The name of the restore](bug-restore-mixes-two-backups-of-one-id.md) has a digest of those settings too. A run that asks for others is refused, and says what to do.

**Test.** `TestBugRestoreAgainIgnoresTokensAbove`.

**Cost.** A run that leaves out a flag of the first is refused too, although it asks for less.
