# One page from every shard

## The problem

A page has the first 1,000 actors in the order of their values, and they may be in any of 16,384 slices. A query over ten million should take under 100 ms, and its cursor must hold through splits.

## The order, and the merge

Among equal values, the order of the keys would be the nicer. But every page would then seek in every slice. By slice, a shard stops seeking once it has its rows, and the cursor is just the last entry, which names no shard.

| Each shard is asked for | Places fetched for each one returned, on 64 shards |
| --- | --- |
| A whole page | Up to 64, by arithmetic |
| Its share, and the page ends where the first of them does | Where values are equal, a page would have only that one share |
| **Its share, and then those that hold the page up for more, in doubling waves** | 2.6 to 3.4, in `TestMergeGivesEveryPlaceInOrderAndFetchesFewMore`, whose table is a split behind |

An entry cannot have its actor's latest position, or every turn would write it. So a second round reads the heads of just the page's actors. It reads each entry again after its head, which shows that the actor had that value at that position.

## What it takes

Ten million shipments and one replica, on three nodes that shared four cores with the client. Medians of 20, in ms. Each run timed all queries twice, from the end of its fill.
Tests shared the cores during some of the first run, and the whole machine was busy during the second. The store changed between them.

| | Run 1 | Run 2 |
| --- | --- | --- |
| A value that 10 have | 66, 99 | 106, 68 |
| The first 1,000 of 20,000 | 52, 75 | 79, 36 |
| The first 1,000 of six million | 20, 24 | 32, 18 |
| The first 1,000 of a range | 91, 52 | 157, 57 |
| A count of 20,000 | 79, 37 | 124, 43 |
| A count of a million | 101, 60 | 164, 76 |
| A count of six million | 293, 202 | 518, 332 |

The very first query took 207 and 478 ms. Beside saturating sends the four sorts of page took 98 to 446 ms, and 1.2 s at worst, since all but a scan's first millisecond is background work.

So the goal is met at rest, and **missed straight after a bulk load, under saturation, and for counts of over a million.** The floor of this layout is its seeks: 40 ms on four cores is 10 µs each. More cores should divide that, which we did not measure.

## Not built

A counter for each value and slice would make any count as cheap as a small one. It would add two rows to each change, and double an index of unique values. A summary in the host's memory of which slices have a value would spare rare values their seeks.
