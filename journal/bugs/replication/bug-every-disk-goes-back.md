# When every disk goes back, the loss is not seen

`every_disk_goes_back`. **Open.** It is what [`snapshot_during_a_cut`](bug-snapshot-during-a-cut.md#what-is-left) left, and breaks P9, P13, P15, P33 and P39.

**How it shows.** In `TestBugEveryDiskGoesBack` all three machines are booted from snapshots of their disks, taken at one moment. The cluster comes back by itself, without the payment that it acknowledged after that moment.

**No fix is possible.** Take a second story, in which all power is lost at the moment of the snapshots. The disks are the same in both, byte for byte, and no memory survives in either.
So the nodes do the same in both, and in the second they must serve (P11, P34). To tell them apart takes a witness outside the cluster.
The same holds for a turn if only the disks that had it go back, and nobody else has heard of their later syncs. It holds too if a device loses whole synced writes in a power cut, as one that [spoils more than 4 KiB](bug-spoiled-sector-takes-acknowledged-turn.md) can.

**Meanwhile.** Never boot more than one of a shard's machines from a snapshot. [Restore a backup](../../../docs/backup.md), which says what is lost.
