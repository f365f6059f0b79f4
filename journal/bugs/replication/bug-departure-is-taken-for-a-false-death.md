# A node that had left stayed in a peer's view

`departure_is_taken_for_a_false_death`.

**Who found it.** A test. `TestLeavingIsQuickerThanDying` failed 11 runs of 2,124.

**How it showed.** After an orderly stop, one of four peers listed the node for as long as its process answered beats, and for the reprieve after that. That costs only time.

**The cause.** A node that leaves says so in its profile, and 200 ms later has memberlist declare it gone. Below ten members a rumour is repeated only four times, so it can miss a peer, and the verdict then ends it. That peer saw a verdict on a member that was in touch, and reprieved it. The lists now agreed, so no swap followed.

**The fix.** Halfway through those 200 ms, a node of a small cluster sends each member a beat (`showList`). One whose list differs swaps lists at once, as it always did. From ten members on, a rumour is repeated twice as often, and nothing has changed. The test that failed is unchanged, and passed 2,745 runs of 2,745.

**Test.** `TestBugDepartureIsTakenForAFalseDeath` loses the rumour on purpose. It fails 1,188 runs of 1,190 without the fix.

**Cost.** At most eight more beats at an orderly stop. No format or protocol changes.
