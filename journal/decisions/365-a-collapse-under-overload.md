# A collapse under overload

## The question, written beforehand

[At full size](364-where-the-time-goes-at-full-size.md), 52c60ca6 served 540,000 events a second with a zone down, where 1f78b599 had served 956,000. The machines differed, and some forty changes lie between.
Is it the machines, the halved shards, the nodes or the client? The model on 32 cores has nodes of three cores, and did not show it.
Nine nodes of 8 cores and three for the load are the fewest that have a ring and the same load on each node. They run each variant in turn, for a minute.

## Nine machines

At 250,000 a second, a zone was frozen after 10 s. Each row is one run, of the last 23 s.

| Nodes; client | Served, thousands a second | `overloaded`; `predecessor_missing`, a second | Most stolen, % | One load's p99 in its last 12 s, ms |
| --- | --- | --- | --- | --- |
| 1f78b599; the same | 257 | 5,100; 2 | 14 | 60 to 106 |
| 4cb952c1; the same | 254 | 4,200; 1,700 | 22 | 41 to 3,300 |
| The same, with twice the shards | 253 | 13,000; 4,300 | 14 | 660 to 4,900 |
| 4cb952c1; 1f78b599 | 250 | 570; 0 | 4 | 32 to 990 |

None collapsed, so this size did not answer it. More shards did not help. The new client's chains wait at the host behind refused ones, and then back off too.
On one node, about a thousand lanes were waiting for their turn to read the store.

## A second question, written beforehand

The store of the population, which has no chains, was slower too. In it, two nodes that were robbed and hosted nothing at the end took 700 ms for a batch, and hosts changed three times as often.
So is it hosting by capacity, or the client? It shows only among 36 nodes, so those run four variants in turn, for a minute each.

## Thirty-six machines

At 1,100,000 a second on a nearly empty store, a zone was frozen after 12 s. Each row is one run, of 27 s after that, on the 18 survivors whose results we got. The new client has the first half of f7924fff.

| Nodes; client | Sends a second on a node | µs each | Split batches, thousands a second | Stolen, %: half; the last |
| --- | --- | --- | --- | --- |
| 1f78b599; the same | 48,200 | 97 | 10 | 4; 32 |
| New; new | 36,200 | 122 | 63 | 7; 22 |
| a0815953, before hosting by capacity; new | 35,400 | 121 | 67 | 6; 33 |
| New; 1f78b599 | 38,200 | 111 | 43 | 13; 41 |

**Both guesses were wrong.** It is in the nodes, and was there before hosting by capacity.

## A third question, written beforehand

That leaves the layout, the host's fewer unpacked actors with its prefetch, and the rule that splits a lane's batch after 2 ms, which may feed on itself. The same 36 try each alone.
