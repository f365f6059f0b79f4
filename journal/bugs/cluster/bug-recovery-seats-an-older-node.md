# A recovery gave a seat to a node that was too old

`recovery_seats_an_older_node`.

**Who found it.** One of our testers, by reading. A test then showed it.

**How it showed.** Nodes that had set their disks aside spoke less than the cluster's version. The plan seated them, although such a node stops as soon as it has the table.

**The cause.** Only [an admission](bug-older-newcomer-takes-a-seat.md) checked the version.

**The fix.** A plan that seats or readmits such a node is refused, and says to run a newer program (`checkVersions`).

**Test.** `TestBugRecoverySeatsAnOlderNode`.

**Cost.** None. No format changes.
