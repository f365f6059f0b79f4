# A small map with a member from the clock stopped its actor

**Who found it.** One of our testers.

**How it showed.** A state of 11 kB had 100 invoices in a map, each of which showed whether it was overdue. Once they were, no read ended in time.

**The cause.** A small map was taken for a struct, so each key was probed, with the whole map, for each part of the value. Nothing bounded that.

**The fix.** A member that its writer has marked as derived needs no probe if it has changed, as it needed none if it was lacking. The work on single keys is bounded, and the rest are probed together.

**Test.** `TestBugSmallMapWithClockMemberStopsActor`.

**Cost.** None.
