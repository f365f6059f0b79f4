# A copy that had been restarted passed for the original

`restarted_copy_stops_production`

**Who found it.** An independent tester, of the fix that made [the archive a witness](../../decisions/622-the-archive-is-a-witness.md).

**How it showed.** With rare cuts, a snapshot was started and then restarted. It wrote the next record at once, and production stopped.

**The cause.** Disks that agreed with their machine's page yielded to none. A copy's first start makes such a page.

**The fix.** They too yield, until the next record is 2 s overdue. So a cluster that runs goes first, one that has restarted next, and one on other machines last. A note on the disk that it has never written was not needed for that.

**Test.** `TestACopyForATestNeitherStopsNorOvertakesItsOriginal/started_twice`.

**Cost.** After a restart of all nodes the first cut comes by the schedule, and no longer at once. A restarted copy is level with an original that has restarted too.
