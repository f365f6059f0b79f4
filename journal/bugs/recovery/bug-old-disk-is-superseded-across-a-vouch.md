# Before version 8, a disk with the only copy of some turns was marked as superseded

`old_disk_is_superseded_across_a_vouch`. It broke P38, and is what [`disk_is_deleted_across_an_old_vouch`](../replication/bug-disk-is-deleted-across-an-old-vouch.md) left.

**Who found it.** One of our testers.

**How it showed.** A cluster was held at version 7. Two nodes went back to older folders and were vouched for, twice within 17 s. The third had the turns between, on a disk with a bad bit.
It set that disk aside and then marked it `SUPERSEDED`, which says that it may be deleted. A single vouch on nodes of `379c13b` did the same.

**The cause.** A node knows a vouch by a leap of the terms or of the table's version. Before version 8, a vouch may leave neither. The earlier fix heeded that only when it deleted a disk for its room.

**The fix.** A store whose own table is from before version 8 is never superseded either.

**Test.** `TestBugOldDiskIsSupersededAcrossAVouch`.

**Cost.** Such a store takes its room until an operator deletes it, and `doctor` says so. A mark that an earlier release has already made is still believed.
