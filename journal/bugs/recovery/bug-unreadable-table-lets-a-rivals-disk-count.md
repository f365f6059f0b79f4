# A bad block in its table lets an abandoned recovery's disk count

`unreadable_table_lets_a_rivals_disk_count`. It is fixed in part and still open, and breaks P40 and P41.

**Who found it.** One of our testers, by trying a limit of [the last fix](bug-recovery-takes-a-rivals-set-aside-disk.md).

**How it showed.** The survivor of an abandoned recovery had a bad block among its table's rows. It set the disk aside, and was admitted again.
At the next recovery 352 of 396 shards restarted from that disk, and an acknowledged payment was gone.

**The cause.** A disk was known for a rival's only by its table. Without one its replicas were still offered, and they have the later epoch.

**The fix.** The table that admitted a node again is later than every disk which that node has set aside. So there is no plan if one of those has a replica on offer whose epoch is above that table's (`checkAbandoned`).
The tester's script now gets the refusal. Nothing was refused in three sound recoveries on real processes, nor in 88 at random on simulated nodes.

**Cost.** Such a disk holds up a plan until it is moved, or the operator lets it count. No format changes.

**What is open.** The disk still counts if its node has not been admitted again. By reading it also does if both sides have restarted the shard equally often, and then nothing on it tells the two apart.

**The attempt.** We had the coordinator compare the replicas of a node that has no table with the newest table. That mended the first case, and the directory's other tests passed.
It was not kept. That table may be older than the disk, so by reading the rule also refuses a sound last copy whose recovery no surviving table has seen.
A survey's answer does not say that the operator has let a disk count, so there would be no way to use that copy without a change of protocol.

**Tests.** `TestBugUnreadableTableLetsARivalsDiskCount` passes with the fix. `TestBugUnreadableTableBeforeAnAdmission` is expected to fail.

**Later.** Fixed since: [every recovery founds a history](../../decisions/194-every-recovery-founds-a-history.md), whose id a disk keeps apart from its table.
