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

## The answer

As before, on other machines, for 17 s and on all 24 survivors. Each row is one run of f7924fff, in this order.

| Variant | Sends a second on a node | µs each | Split batches, thousands a second | `unavailable`, a second | Stolen, %: half; the last |
| --- | --- | --- | --- | --- | --- |
| None | 38,400 | 120 | 93 | 4,300 | 3; 40 |
| Batches are split after 25 ms | 35,500 | 122 | 39 | 7,500 | 3; 59 |
| **No ring, and 512 shards** | **45,700** | 105 | 23 | 120 | 2; 26 |
| 32,768 unpacked actors, and no prefetch | 38,400 | 112 | 85 | 5,400 | 4; 52 |
| Both of the last | 44,200 | 103 | 20 | 2,800 | 4; 43 |

The offered rate is 45,800 a node. **It is the layout,** so [the ring](381-a-ring-of-four-peers.md) and the halved shards are undone. That gives up their saving at a light load, where one cluster of 24 took 125% of the CPU of eight small ones, and now takes about 150% again.

## What is not known

- Whether it was the ring or the shards. We changed both at once. Our guess is the ring: with a zone down, a node's commits all wait for two peers, so one robbed machine stalls half of each neighbour's shards.
- The present code has not run on a deep store at full size. With the old layout it still refused three times as many sends as 1f78b599 had on other machines, and its p99 under this overload was 4 to 11 s.
- Whether f7924fff, which stops a client's chains from overlapping after a refusal, ends the waits of 50 s.

The switches of the experiment are in the history. The three borrowings took 94 core-hours.

Seed 9000387, a known issue, had begun to pass, and had joined those that CI runs. With the old layout an actor there waits 15.05 s, so it has left them and is still a known issue. Three of the balancer's transcripts were written anew for that layout.
