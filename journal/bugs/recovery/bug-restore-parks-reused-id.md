# After a restore, the mail of an id that was used again was parked

Fixed. It came with [the fix for late mail](bug-recovery-repeats-late-mail.md), and was in no release.

**How it showed.** A client uses one id for a message with `ForgetID`, again and again, each time after it has expired. The cluster is restored from a backup, and is never recovered by force.
From then on the mail of every use was parked, with the reason that its sender had been recovered, and held up all later mail from that sender to that actor.

**The cause.** A restore raises every shard's count of recoveries by 64, to lift its tokens. So every sender begins a new block of numbers, and receivers took that for a recovery.
But a backup has no mail without the turn that sent it, so after a restore no piece can repeat a lost one.

**The fix.** If a piece's block and that of its first kin differ by a multiple of 64, only restores lie between them, and a piece that goes back to `ForgetID` is applied.
A recovery adds one, and a later restore keeps that remainder, so the doubt outlives it. `--tokens-above` could change the remainder, and now adds only multiples of 64 too. No format changes.

**Cost.** With `--tokens-above`, tokens may start up to 63 recoveries higher than they did.
A restore gives all shards the highest count that any had. So if some shard was recovered after an id's first use, that id's mail is parked after a restore even if its sender was not. That is safe, and was seen in a test.
The other way round, a lost use would be applied twice if the recoveries between came to an exact multiple of 64, or if an earlier release's command had restored with `--tokens-above` and so happened to undo the remainder.

**Tests.** `TestBugRestoreParksMailOfAnIDUsedAgain` in `test/memcluster` and in `internal/host` fail without the fix. The latter also holds a recovery to casting doubt after a restore. `TestRestoreKeepsTheRemainderOfTheRecoveries` has the arithmetic.

**Read by someone who did not write it, and no hole found.** A kin's stub keeps the block of its *first* use, so the doubt of one recovery outlasts any later uses and restores.
All shards of a cluster start at one count and a restore takes the highest, so the remainder comes round only after 64 real recoveries. Mail of a kept turn is judged before this rule. Nothing was run for this.
