# A recovery opened an old primary beside its successor

`recovered_old_primary_ignores_the_seal`

**Who found it.** An independent tester.

**How it showed.** A node was down when the standby was founded. After a promotion it was recovered alone, and served. The plan advised a restore, and did not name the successor.

**The cause.** That of [old disks from before the standby](bug-seal-blinds-the-witness.md). And the plan read the newest record without looking at its seal.

**The fix.** The same, and the plan names the successor.

**Test.** `TestDisksThatMissedTheStandbyStopAtItsSeal/one_that_is_recovered`.

**Cost.** None. The recovered node may serve until its recorder has read the archive.
