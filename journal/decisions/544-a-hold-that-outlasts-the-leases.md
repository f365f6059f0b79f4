# 544. A hold's answer outlasts the leases

## The problem

`calls hold` answered once the nodes that seemed alive had saved the hold. [In a trial](455-trying-the-repair-of-a-bad-release.md) calls arrived afterwards in 9 of 48 pauses and 1 of 19 cuts.
Two nodes that are cut off together can be a shard's majority until their leases end. And a node that returns has its lease back before it has the table.

## The decision

- While a service is held, each lease packet carries the version of the table that has the hold. A node passes on the highest that it has heard, since contacts are passed on too.
- A node begins an attempt only with the lease, and with a table of at least that version.
- The hold answers when every member has saved it, or when a quorum has had it for 4.08 s.

A lease rests on contact with a quorum within 4 s, and two quorums meet. So from then on, any lease has come with that version. The 2% allows for a slow clock.
Nothing changes while no service is held, but that an attempt reads the lease. With a member out of reach the hold takes 4 s, and a repeat at the same node does not begin the wait again.

## Options

| Option | Why not |
| --- | --- |
| Only wait for the leases | A node that returns would call until it had fetched the table. The test's sabotage shows that. |
| A lease on the table, from the directory's leader | A directory without a majority would stop every shard's calls. |
| Commit the hold in every shard | It needs no clock, but fails while any shard is down, which may be just when it is needed. |
| Wait for every member | Likewise, with any dead node. |

## What no answer can rule out

A process may be paused between its last check and the provider's write, for any time. To the others it looks dead, so they cannot wait for it, and it runs no code in which it could learn more. That attempt was under way, and arrives when the process wakes.
Only the service could turn it away. There are at most `Limits.Concurrency` such attempts on a node. A pause that is hidden from the clocks keeps the lease, as `hidden_pause_keeps_lease` says.
