# A restore mixed two backups that had one id

`restore_mixes_two_backups_of_one_id`

**Who found it.** One of our testers.

**How it showed.** A restore was begun from the wrong backup, interrupted, and run again with the right one. It said "Restored", and the cluster had the states of one with the ids of the other.
5,100 payments were then answered as duplicates, and were in no state.

**The cause.** A backup's id was its cluster's and its epoch, and a forced recovery can set the epoch back. A second run compared only that id, and a load deletes nothing that an earlier one wrote.

**The fix.** New ids [have a random part](bug-slow-backup-overwrites-a-newer-one.md). That does not help the backups that exist, so the name that a cluster is founded for now also has a digest of the manifest,
which covers every row (`internal/backup/attempt.go`). Nodes of every release compare that name at each load.

**Test.** `TestBugRestoreMixesTwoBackupsOfOneID`.

**Cost.** A restore that an earlier release's command began cannot be resumed by this one, nor the other way round: it is refused, and begun again on empty folders.
`/v1/cluster` has the whole name as `restore_attempt`; earlier nodes show it as `backup`.
