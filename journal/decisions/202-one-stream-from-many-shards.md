# One stream from many shards

## The problem

A trial that fed a warehouse by calls from its handlers got a sixth of its changes out of order, and had no way to fill in the past. Each shard could already give its turns in
the order of their commit ([125](125-a-feed-that-splits.md)). Missing were: who decides that a type is fed, how a reader follows thousands of shards through one route, states, and a first copy.
We reasoned about the options below. Only those in [203](203-what-the-feed-costs.md) were measured.

## Who decides

If each host fed what its own build declares, a rollback would leave a hole that no reader could see. So a fence adds the host's declarations to the shard's `Meta`, and hosts feed what `Meta` lists.
The table could have held the list instead, but a host with a stale table would again leave a hole. The fence is in the same log as the turns.

A new reader gets 503 until every shard of its part has recorded the type. The other choice was to record on demand, in the middle of a session. A turn that was prepared before that entry and
appended after it would then be missed. A deploy fences every shard anyway.

Turns from before the declaration are in the history and not in the feed. To number them afterwards needs a sweep, and a rule for where they go among later ones. A copy serves the same need.
A feed cannot be ended. An "off" that an older build turns on again would need readers to be told of the hole, and nobody has asked for it.

## The cursor

| Where a reader's place is kept | Why not |
| --- | --- |
| In the cluster, under the reader's name | Every page is then a write, and the place cannot be saved in the transaction of the reader's own store, which is what makes effects happen once. |
| One time for all shards | Clocks differ, and a turn commits after its time is taken. |
| **A number for each range of slices** | It grows with the shards: 230 bytes for 24, and 16 KB for 2,400, with a billion turns in each. A part has only its own. |

Our first thought was to leave a shard's number open until its first read, as the journal allowed. A reader that then paused for the retention would have begun those shards later, with no error.
So the first request fixes every place, and needs every shard of the part.

The cursor has the history's id beside each shard's count of recoveries, since two recoveries can share a count. The price is that recovering one shard ends the readers of all. It has a digest of its types,
since they share their numbers, and a reader that added one would miss its earlier turns. A node that has not yet heard of a recovery refuses a new cursor as expired. That is wrong, but it is loud, and lasts a moment.

"2/8" does not say whether parts count from 0 or from 1. They count from 1, and 0 is the last, so both ways divide the actors.

## Waiting

A long poll at every host for every request would leave a waiter behind at each host that had no news, since a call between nodes cannot be cancelled: 100 pages a second over 36 hosts would keep some 14,000.
So a gateway keeps one long poll for each shard, for all its readers. That also shows which shards answer, so a page never waits for one that is failing over. Nothing depends on what it knows.

An empty page should mean that there is nothing. So a page that would be empty, or that may not wait, first asks every shard behind a barrier, and then says `caught_up`. At thousands of shards that
is thousands of small calls, which a reader of a busy feed never makes and an idle one makes every few seconds. We have run the feed on no more than a few dozen shards, and on 256 faked ones.

## States and the copy

History has no states, and to keep each would write a state twice and leave values behind that no sweep rewrites. So a turn comes with its actor's latest state and that state's position.
A type that pays to keep each one would give the same fields, with `state_position` equal to `position`. That is not built.

A copy fixes the places, lists the actors, and then reads on from those places. It can therefore repeat a turn's effect in a state, and never miss one; positions tell the reader which.
To join them exactly, each step of the copy would need a snapshot at which the reader has no backlog, and a busy shard has none.

## Room for erasures

Each kind of record has a list of its own in a page, so a reader of `turns` never meets another kind. An erasure will be `{type, key, position}` in a third list. It says up to which position
it reaches, so it needs no order among the page's turns. In the journal it will take a number like a turn. Today an erasure already blanks the turns that the feed gives, from memory as from the disk.
