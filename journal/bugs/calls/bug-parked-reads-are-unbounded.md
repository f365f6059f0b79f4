# Retries read parked messages outside the limit on reads

**Who found it.** One of our testers, by reading.

**How it showed.** It was not seen on a node. Thousands of actors may retry at once, and each could hold a large row in memory.

**The cause.** `Session.ParkedOf` did not take one of the places that bound the reads of large rows.

**The fix.** It takes one.

**Test.** `TestBugParkedReadsAreUnbounded`.

**Cost.** None.
