# A feed that splits

## The problem

Other systems will want to follow every turn. So the stored form must give a shard's turns in the order of their commit, from a cursor that outlives
failovers, moves and splits. History lies by actor ([124](124-partitions-that-expire-whole.md)), and a split moves no row.

## The options

We reasoned about these, and measured only the writing of the first.

| Where the order is kept | Why not |
| --- | --- |
| In the history itself, a row for each entry | Such a row has many slices' turns. After a split one half holds the other's bodies, out of reach of its reads and its erasures. |
| In the Raft log | It is truncated within seconds, and a new replica never has it. |
| In an index for the whole shard | It would stay with the lower half, and point at turns that may have moved to other nodes. |
| **In an index for each slice, by the shard's count** | A reader must visit every slice. |

## The choice

The last. Replicas number the turns that ask for it, and write one small row for each, in the turn's own slice and partition. It is copied, checksummed,
split and expired with the turn by code that knows nothing of it. A turn that does not ask costs nothing.

Numbers have no gaps, so `Session.Feed` needs no merge. It takes the next thousand numbers, say, from each slice and sorts them. That is a seek for each slice that has history:
7 if a cluster has 2,400 shards, and 2,048 if it has 8, where pages should therefore be large. A reader that has caught up makes no seek. We have not measured its speed.

A cursor is a range of slices, a number, and the shard's count of forced recoveries. Both halves of a split count on from the same number, so one cursor is good in each.
A cursor before turns that have expired, or from before a recovery or a restore, gets an error and never a gap. A backup leaves the index out, so a restored cluster's feed begins empty.

The route came later: see [202](202-one-stream-from-many-shards.md), and [203](203-what-the-feed-costs.md) for its speed.
