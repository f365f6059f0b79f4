# A history that spanned a recovery joined two pasts

`history_joins_two_pasts`.

**Who found it.** We did, by reading, and a test then showed it.

**How it showed.** By reading, and then against a scripted node: a client that paged through a history while its shard was recovered by force gave lost turns, and then the new ones that had other predecessors. It was not shown on real nodes.

**The cause.** Each page was asked for by its position alone, and a recovery gives positions out again.

**The fix.** Where the token changes between two pages, all three clients read the last turn again, and end with `expired` if it is another.

**Test.** `TestAllClientsAreToldTheTruth`, "of a history across a recovery".

**Cost.** One more request, if a host has changed just between two pages.
