# The sweep listed only some of the old values that it left

Fixed. It broke P167, and 79a1140c has it too.

**Who found it.** A review of the promises.

**How it showed.** `keelhaul sweep` and `GET /v1/values/old` named at most 8 values in each slice, and only one of an actor's that had the same cause. Of one actor's 600 unreadable items they named one.

**The cause.** The list came from each slice's row of progress, which is bounded.

**The fix.** That row now says only where to look, and why. The list comes from the values' own rows, and a page may end within a slice.
It also has the old values of a slice that the sweep is in, or that a turn has reopened. Nothing new is stored.

**Test.** `TestEveryOldValueIsListed`.

**Cost.** A listing reads all rows of the slices that have something left. A slice still keeps only 8 causes, so further values get a general one.
The request between nodes has a new field, which a node of 79a1140c ignores. Such a node gives and gets the short list.
