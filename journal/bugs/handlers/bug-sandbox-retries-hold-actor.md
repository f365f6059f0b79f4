# Retries of mail that was too large held an actor in the sandbox

`sandbox_retries_hold_actor`

**How it showed.** Ten senders' mail each put 32,770 items in falling order. In the sandbox the actor answered no client for over 15 s.

**Cause.** Reading ahead helps only keys that rise, so each item cost a round trip.

**Fix.** At every 64th trip, a call is sent the collection that it is reading, up to 2 MiB, once for each of up to eight collections. And
[its time is bounded](bug-sandbox-holds-actor.md).

**Test.** `TestBugSandboxRetriesHoldActor`: under 100 trips, where there were 32,770.

**Cost.** Up to 16 MiB in the sandbox for such a call, and 2 MiB at a time in the node, which no budget counts. Beyond a collection's first 2 MiB, falling keys still cost a trip each.

**Attacked.** By reading only. A span that ends at a full page, or before a row that cannot be read, answers for no name beyond its last row, so no row is taken for missing.
