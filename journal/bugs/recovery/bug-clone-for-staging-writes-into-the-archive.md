# A copy for staging took over production's archive

`clone_for_staging_writes_into_the_archive`

**Who found it.** An independent tester.

**How it showed.** Copies of the disks ran on another network, with the same bucket. The two recorders took turns, and the standby opened with 40 of staging's sends and none of production's.

**The cause.** A copy has the cluster's id and history, and [a fork began a new generation](bug-old-disks-ignore-their-archive.md).

**The fix.** [The archive is a witness](../../decisions/622-the-archive-is-a-witness.md). The side that lacks what the archive has stops. Disks that cannot prove themselves current let another copy write first.

**What failed on the way.** At first every cluster that had just started yielded for 2 s. On real processes the copy started a second after its original, won that race, and stopped the original.

**Test.** `TestACopyForATestNeitherStopsNorOvertakesItsOriginal`.

**Cost.** After a reboot of all machines, or a recovery, the first cut comes 5 s later. A copy that runs while its original is stopped still takes its place, and the original then stops.
