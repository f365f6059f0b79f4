# Each failed attempt at a call writes its actor's state again

`failing_calls_rewrite_their_actors_state`. **Open.**

**Who found it.** One of our testers.

**How it shows.** 2,000 actors with states of 200 kB each had a call to a service that refused connections. Three nodes wrote 1 GB/s, and 3 of 60 sends to other actors got 429.

**The cause.** A failed attempt is an aside. That takes a new activation number, which is in the head, and the head has the state. So every replica writes the state again. The same goes for each try at a parked message.

**Why it is open.** Two fixes were weighed, and neither was built.

- Keep the activation number in a row of its own. That changes the row on which the compare-and-set of every turn rests.
- Keep the back-off in memory. Calls are found on the disk by their due time, and any number may fail, so that memory would need a limit, beyond which the bug is back.

**Test.** `TestBugFailingCallsRewriteTheirActorsState`, an expected failure.
