# A compaction filled a disk while a copy waited for its next chunk

`compaction_beside_a_stalled_copy_fills_a_disk`.

**Who found it.** A test, written for what [an earlier fix](bug-snapshot-fills-a-disk.md) had left as suspected. We have not shown it on real processes.

**How it showed.** A copy had taken nearly all the room that it may when its link became narrow. A compaction then needed more than was left, and the disk was full, which ends a node. Nothing is lost by that.

**The cause.** A copy looked at the disk's room only as each chunk came, and that can take 10 s.

**The fix.** It also looks every 50 ms while it waits, and is thrown away as soon as the room is short.

**Test.** `TestBugCompactionBesideAStalledCopyFillsADisk`.

**Cost.** The sender of such a copy sees a broken connection. It hears the reason at its next offer.

**What is left.** A copy that has come whole cannot be thrown away. If it has barely fitted, a compaction may still run out of room before the old rows are dropped. We have not seen that, and the README tells of it as suspected.
To keep free all that a compaction might need would refuse copies that fit, and leave a shard short of a replica to spare a node a restart.
