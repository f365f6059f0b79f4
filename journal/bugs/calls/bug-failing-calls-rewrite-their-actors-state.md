# Each failed attempt at a call wrote its actor's state again

`failing_calls_rewrite_their_actors_state`. Fixed.

**Who found it.** One of our testers.

**How it showed.** 2,000 actors with states of 200 kB each had a call to a service that refused connections. Three nodes wrote 1 GB/s, and 3 of 60 sends to other actors got 429.

**The cause.** A failed attempt is an aside. That takes a new activation number, which is in the head, and the head has the state. So every replica writes the state again. The same goes for each try at a parked message.

**The fix.** The number is there so that a turn is rejected if the aside before it was lost. With a state of 4 KiB or more, an aside that changes nothing else in the head now leaves it alone.
The shard counts the entries that have such a *headless* aside, each entry says what that count must be, and a lost one has all later entries of its session rejected. See `internal/journal/aside.go`.

**Not taken.** The activation number in a row of its own, which every turn would have to read. And the back-off in memory, which would need a limit, beyond which the bug is back.

**Tests.** `TestBugFailingCallsRewriteTheirActorsState`, `TestLostHeadlessAsideStopsWhatFollows`.

**Cost.** Cluster version 8, and a few bytes in each entry of a session that has had such an aside. A host still reads the state for an attempt, if it has dropped the actor from memory, and so may a replica. So the state still counts towards the backlog until the aside is saved.
