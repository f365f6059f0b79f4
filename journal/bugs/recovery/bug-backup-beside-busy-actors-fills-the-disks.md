# A slow backup filled disks that were a third full

`backup_beside_busy_actors_fills_the_disks`.

**Who found it.** An independent tester, on real processes.

**How it showed.** While 512 actors replaced their states, a backup of 80 s took disks from 250 MiB to over 900. Sends got 429, and in two runs of four a node exited.

**The cause.** Under any snapshot a merge had to fit whole, even one of runs that the snapshot did not have. And nothing ended a backup that was in the way.

**The fix.** Only pinned files count against a merge (`internal/storage/runs/pin.go`). A backup's cuts and the archive's bases give way near the reserve (`internal/storage/disk/holders.go`). See [decision 710](../../decisions/710-what-a-snapshot-may-hold.md).

**Tests.** `TestRowsThatAreReplacedBesideASnapshotTakeNoRoom`, `TestAHolderIsEndedBeforeItHoldsTurnsBack`, `TestABackupGivesWayToTurns` and `TestABaseGivesWayToTurnsAndIsTakenAgain`.

**Cost.** A backup fails if the disks of all replicas of a shard fill while it runs. A first base that gives way delays the cuts by 30 s or more.
