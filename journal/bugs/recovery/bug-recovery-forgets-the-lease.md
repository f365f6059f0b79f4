# A recovered primary kept no lease

`recovery_forgets_the_lease`.

**Who found it.** An independent tester, on real processes.

**How it showed.** A primary was recovered, with its archive out of reach, from a node that had been down when the standby was founded. `promote --await-primary` opened beside it, and both acknowledged.

**The cause.** The survivor's table lacked the agreement, and that absence was taken for a fact.

**The fix.** A recovery of an archived cluster's directory notes that it may be followed, and it then needs the lease. Its first record of its own ends that: the record claims no standby, so no seal can follow until it has agreed again.

**Test.** `TestARecoveredPrimaryNeedsALeaseUntilItHasWritten`.

**What was rejected.** To need the lease for as long as the settings are unconfirmed takes no new field. But it would stop a cluster whose archive is started only after the recovery.

**What is left.** A survivor that missed the `archive start` too knows of no place to look: `recovery_leaves_the_archive_off`.

**Cost.** A recovered cluster whose archive is out of reach serves only after `archive stop --no-standby`. The table has one more field at version 14.
