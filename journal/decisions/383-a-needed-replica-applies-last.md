# A needed replica applies last

## The problem

A node returns after 110 s of load, and two seconds later another dies. No shard can commit until the returned node has its whole log, and sends waited 36 s.
Over half of that node's one core went to applying and flushing what it had fetched, although a vote needs only the log.

## What we did

While commits wait for a node to fetch old entries, all its followers leave their backlogs unapplied. Each still applies one old entry for each new one, so no backlog grows. A candidate, a leader and the directory never rest.

| Three nodes of one core and 256 MiB, about 1.7 million events behind; one run each | Longest wait, s |
| --- | --- |
| Before | 53, of which the second half shared its cores with other work |
| With the backlogs at rest | 12.9 |
| With [the new rules for keeping logs](390-copies-that-no-write-waits-for.md), without this change; with it | 1.5; 0.8 |

So this change gains a factor of three or four by itself, where the way back is the log. In the last row the case no longer shows, we guess because so small a node now gets a copy. We did not check that.
The wait still grows with the log: no replica can acknowledge an entry without those before it.

## When shards go back

We were asked to hand no shard back before the whole node has caught up. [270](270-a-zones-return.md) measured that as worse, since the survivors then keep all the hosting while they serve the logs. So a node with processor time to spare still takes the shards that it has caught up on.
What is new is that it takes none while its flushes lag, during a catch-up or in the half minute after. That is tested only by a transcript.
