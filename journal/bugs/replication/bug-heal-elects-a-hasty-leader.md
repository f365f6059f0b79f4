# A leader that a heal had just elected gave up the nodes that elected it

`heal_elects_a_hasty_leader`. Fixed.

**How it showed.** `TestMinorityRepairsNothing` failed a CI run: after a cut had healed, the table had gone from version 1 to 17. Alone it failed 2 runs of 192. At `4c12670` it passed 77 of 77, which is too few to say that the bug is newer.

**Cause.** The smaller side held the directory's majority, so the directory had no leader during the cut. The larger side timed the others' absence meanwhile, as every node in a majority does, and it outlasted even the stretched grace.
At the heal one of the larger side won the election, by the votes of nodes that gossip would show alive only 50 ms later. Its first round began to rebuild all their replicas elsewhere.
The rule that leaves the others half a grace once one has returned did not help, since none had yet. Nothing was lost, but a large cluster would have copied much for nothing.

**Fix.** For half a grace, and 15 s at most, a new leader of the directory counts nobody as absent for longer than it has led.

**Test.** `TestBugHealElectsAHastyLeader` keeps the returning nodes unfit for 2 s after that election. It failed 20 runs of 20 without the fix, and passed 20 of 20 with it. `TestMinorityRepairsNothing` is unchanged.

**Cost.** A repair that falls due just as the directory changes its leader begins up to 15 s later. While it changes its leader more often than that, the repair waits until one node's spells of leading add up to that time.

## An attempt to break the fix

**What broke.** As first written, the wait began anew with every spell of leading, even on the same node. With one node cut off for good, and the directory's leader unfit for 3 s in every 6, none of the 28 replicas had begun to move after 90 s.
Now each node adds up the time for which it has led during an absence, and the wait ends when that sum is reached. A cut without a leader adds nothing, so the heal is treated as before.
`TestBugRestlessLeaderRepairsNothing` failed 3 runs of 3 without this, and passed 20 of 20 with it.

**What held, when run.**

- `TestMinorityRepairsNothing` and `TestBugHealElectsAHastyLeader` passed 105 runs of 105 each, with both changes.
- A leader that is itself on the larger side, with a minority of the directory, does not keep its spell through the cut. Whoever leads after the heal therefore waits, and the table did not change in 20 runs of 20.

**What held, by reading only.**

- The planner reads the length of an absence in two places, `mustLeave` and `remaining`. A shortened one makes a node briefly absent, never present, so quorums and the choice of targets are judged as before.
- `remaining` counts a lost replica for up to 15 s longer. If every safe disk is nearly full, that can aim a move at one of them; a later round takes it back. A dead target is given up as much later.
- Draining and retired nodes leave whatever their absence. A forced recovery's first leader waits like any other, and no step of the recovery reads these times.
- The harness's `unfit` is false unless a test sets it, so no older test is looser.

## A second attempt

**What broke.** The sum brought the first bug back for a cut that spreads. One node is cut off, and the leader goes on for 18 s. Then two more go, and the directory has no majority for longer than any grace.
The heal elects the same leader, which has already led for long enough during the first node's absence, and gives that node's replicas away at once.

Past spells now count only while gossip shows a majority of the directory's voters as willing. If it does not, the leader's own election suggests that gossip is out of date.
`TestBugHealAfterTwoCutsElectsAHastyLeader` failed 10 runs of 10 without that.

**Cost.** A directory that keeps changing its leader, and also has a majority only by voters that are unwilling, repairs nothing until one spell lasts 15 s.

**Attacked**, by someone else. The directory lost as many voters as it can spare, and each leader in turn was unfit for 3 s. With 0.5 or 3 s of rest in between, repair began after 25 to 30 s.
With no rest it began after 40 to 50 s on seven nodes. On four it took 30 to 200 s (12 runs), against 25 to 155 s without this change (10 runs). It always began.
The new test passed 140 runs of 140, and `TestMinorityRepairsNothing` 64 of 64.
