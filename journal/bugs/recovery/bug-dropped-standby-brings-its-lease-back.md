# A standby that had been given up brought the lease back

`dropped_standby_brings_its_lease_back`.

**Who found it.** An independent tester, on real processes.

**How it showed.** After `archive stop --no-standby` and a start in the same place, a cluster without a standby stopped three minutes into an outage of its archive.

**The cause.** The standby's request stayed in the place, and the recorder took it for a new one.

**The fix.** A request is named by the mark of the start that it is meant for. A standby that still runs asks again when it sees a new mark.

**Test.** `TestAStandbyThatIsGoneAsksNoLaterArchive`.

**Cost.** A folder `standbys/` in the place. Below cluster version 14 the old request still counts, since the standby may be of the last release.
