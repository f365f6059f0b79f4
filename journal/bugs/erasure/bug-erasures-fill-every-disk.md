# Erasures filled every disk, and no node could start again

**Who found it.** An independent tester, on real processes: `erasures_fill_every_disk`.

**How it showed.** 100,000 erasures took three disks of 300 MiB from 18% to full, half a minute after the last was acknowledged.

**The cause.** Each erasure left two dozen requests for a purge, each with the address twice, until the hourly purge. The second stage, which writes them, never looked at the room.

**The fix.** `Batch.Purge` widens a span to its slice, so the requests that can gather are bounded, and name no actor. A start folds those of an earlier release into one for each kind, by a deletion of their range. The second stage now [draws on the disk's account](../replication/bug-ending-actors-fills-every-disk.md), and [a full disk starts](../replication/bug-half-a-copy-keeps-its-node-down.md).

**Test.** `TestRequestsForPurgesTakeBoundedRoom`, `TestRequestsOfAnEarlierReleaseGiveTheirRoomBackAndAreMet` and `TestErasuresAndTheExpiryOfBodiesDoNotFillADisk`.

**Cost.** A purge also rewrites the files in which only a neighbour in the slice has a dead row.
