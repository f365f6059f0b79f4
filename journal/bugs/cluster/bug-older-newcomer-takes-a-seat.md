# A node of an older release was admitted just after the version rose

`older_newcomer_takes_a_seat`.

**Who found it.** One of our testers suspected it, and a test showed it.

**How it showed.** The cluster's version rose while a newcomer's request waited. It got a seat, which counts towards the majority, although it could never take part.

**The cause.** Only the newcomer compared its version with the cluster's, before it asked.

**The fix.** The directory's leader compares them too, in the round that would admit it. The version cannot rise after that without the newcomer.

**Test.** `TestBugOlderNewcomerTakesASeat`.

**Cost.** None.
