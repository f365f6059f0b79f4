# A leader that a heal had just elected gave up the nodes that elected it

`heal_elects_a_hasty_leader`. Fixed.

**How it showed.** `TestMinorityRepairsNothing` failed a CI run: after a cut had healed, the table had gone from version 1 to 17. Alone it failed 2 runs of 192. At `4c12670` it passed 77 of 77, which is too few to say that the bug is newer.

**Cause.** The smaller side held the directory's majority, so the directory had no leader during the cut. The larger side timed the others' absence meanwhile, as every node in a majority does, and it outlasted even the stretched grace.
At the heal one of the larger side won the election, by the votes of nodes that gossip would show alive only 50 ms later. Its first round began to rebuild all their replicas elsewhere.
The rule that leaves the others half a grace once one has returned did not help, since none had yet. Nothing was lost, but a large cluster would have copied much for nothing.

**Fix.** For half a grace, and 15 s at most, a new leader of the directory counts nobody as absent for longer than it has led.

**Test.** `TestBugHealElectsAHastyLeader` keeps the returning nodes unfit for 2 s after that election. It failed 20 runs of 20 without the fix, and passed 20 of 20 with it. `TestMinorityRepairsNothing` is unchanged.

**Cost.** A repair that falls due just as the directory changes its leader begins up to 15 s later. While it changes its leader more often than that, none begins.
