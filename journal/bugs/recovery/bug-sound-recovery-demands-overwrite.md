# A sound recovery demands `--overwrite`

`sound_recovery_demands_overwrite`. It is **open**.

**Who found it.** A review, and then an independent tester on real processes.

**How it shows.** A node is down until its replica has been rebuilt elsewhere. It returns as that shard loses its majority. `recover` makes no plan without `--overwrite`, although no disk is a copy. With the flag nothing more is lost, but it would lose turns if the keeper were a copy.

On whole nodes in memory, with 300 turns missed, that followed an absence of 70 s or 400 s. It did not follow one of 5, 15 or 30 s, after which the replica had not been replaced.

**The cause.** The plan [needs an entry that both logs have](bug-recovery-prefers-a-copy.md#logs-that-do-not-overlap). A group keeps its log, and then the log's sums, only for its members. Once the replica is replaced both go, and its successor begins with a snapshot.

**What a fix needs.** None has been tried. The group would have to keep the sums around the last entry of each replica that it drops, and hand them on in snapshots. To plan without that proof was the earlier bug, in which a copy won.

**Test.** `TestBugSoundRecoveryDemandsOverwrite`, which is expected to fail.
