# A recovered primary took its lease from an archive that it had left

`recovery_forgets_a_moved_archives_lease`. What is left of it is open, as `untold_place_gives_a_lease`.

**Who found it.** An independent tester, on real processes.

**How it showed.** A node was down while the archive was moved and got a standby. The cluster was recovered from that node. `promote --await-primary` opened beside it, and both acknowledged.

**The cause.** [A recovered cluster needs the lease until it has written a record](bug-recovery-forgets-the-lease.md). It wrote that to the old place, where no seal can come.

**The fix.** `archive stop` leaves a note in the place, named by the start's time and by its history. A cluster that needs a lease writes no record where an ancestor of its history has left one for its start.

**Test.** `TestARecoveredPrimaryGetsNoLeaseWhereItHadLeft`, and `TestAStopThatTheSurvivorKnowsOfStopsNoRecovery`.

**What was rejected.** A note named by the mark would be missed by a survivor that had also missed a change of the schedule. One that counts for any history would let a copy's stop end a primary that runs.
To agree to a standby only once every member has heard of the start needs no note, but no standby could then be founded while a node is down.

**What is left.** The stop is also the way out when the place is gone, so it cannot insist on the note. It logs a warning, and a place that returns gives the lease. The table could keep the debt, and put off any standby until the note is made or every member has heard of the stop. That was not tried.

**Cost.** A recovery whose survivors have missed `archive stop` serves only after `archive stop --no-standby`, even if there never was a standby. A stop takes 4 s if the place is silent. A recovered cluster that needs a lease lists one more folder when it looks for its newest record.
