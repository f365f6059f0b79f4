# Old disks from before the standby served beside its successor

`seal_blinds_the_witness`

**Who found it.** An independent tester.

**How it showed.** After a promotion, snapshots that were older than the standby were started. They read the seal, only warned, and acknowledged beside the successor.

**The cause.** Only the sentry acted on a seal, and it runs only if the table knows of a standby. To the recorder a seal was trouble like any other, which kept it from comparing the logs too.

**The fix.** The recorder puts a seal of its own cluster in the table. Only a cluster that has written for a standby may confirm a seal, since any other may be a copy.

**Test.** `TestDisksThatMissedTheStandbyStopAtItsSeal/old_copies`.

**Cost.** None. As with all old disks, they serve until their recorder has read the archive.
