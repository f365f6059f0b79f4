# Both sides of a cut held the lease

`both_sides_hold_the_lease`

**How it showed.** Seven nodes were cut into three and four, and the three had most of the directory. In the 4 s for which their lease lasted they admitted two newcomers, and so were five of nine.
The others were four of seven, by the roster that they knew. Both sides committed, for different actors, until the heal. No history forked.

**Cause.** The roster could change by any number of nodes before most nodes knew of the first change. Majorities of two rosters overlap only if those differ by one node.

**Fix.** The roster takes one step at a time, as a Raft group does. An admission or a removal sets `Changing` in the table. The directory's leader clears it once a quorum of the
new roster has said that it has saved that version, and takes no other step until then (`internal/directory/roster.go`). A new disk under an old name is two steps in one, so it does not count
toward the lease until then. `internal/placement/quorum.go` has the argument.

To ask only whether most nodes answer would not do. They may answer without having the table, and a later cut would find them two steps behind.

**Test.** `TestBugBothSidesHoldTheLease`, `TestRosterWaitsUntilMostNodesHaveIt`, and `TestNoStepOfTheRosterLeavesTwoQuorums`, which tries every cut of small rosters.

**Cost.** Nodes that start together are admitted one after another, each with two versions of the table and a call to every member. Forty that joined three took 4.5 s, in virtual time. A change that has to wait for over 2 s
gets 429 with the reason; a newcomer asks again by itself. The table has a new field, under cluster version 3. A table without it has no change under way.

**What is left.** `keelhaul recover` retires many nodes at once, on the operator's word that they are gone.
