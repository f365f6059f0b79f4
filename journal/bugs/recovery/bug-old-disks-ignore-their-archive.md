# Old disks served, though their archive showed later turns

`old_disks_ignore_their_archive`

**Who found it.** An independent tester.

**How it showed.** Every disk was put back from a snapshot. A read lacked an archived turn, its position was given out again, and the archive followed the old copy.

**The cause.** A log that forked from the archive's gave the same error as one that had been dropped, and began a new generation.

**The fix.** [The archive is a witness](../../decisions/622-the-archive-is-a-witness.md). The recorder writes nothing, and the table stops the cluster.

**Test.** `TestOldDisksStopAtTheirArchive`.

**Cost.** It acts a round late, and not while the bucket is away. A wrong `vouch` now stops an archived cluster. The table has a new field, from cluster version 14.
