# A ring of four peers

> **Superseded.** It was undone, since [36 machines with a zone down served a fifth less](365-a-collapse-under-overload.md). Its code is a0815953.

## The problem

In each round a node pays for every shard and every peer. So 24 nodes as one cluster took half as much processor again as eight clusters of three.
At the full size a batch also waits for the most robbed of its host's peers ([364](364-where-the-time-goes-at-full-size.md)).

## Options

These are of the tables as founded in three zones: the busiest host against an even share, before any stand-in.

| Layout, at 24; 36 nodes | Peers | All up | One node dead | A zone down | Islands then |
| --- | --- | --- | --- | --- | --- |
| As before, with 256; 512 shards | 16 | 1.03; 1.05 | 1.22; 1.20 | 1.19; 1.12 | 1; 1 |
| Copysets for six peers, with half the shards | 6 | 1.12; 1.12 | 1.50; 1.41 | 1.12; 1.22 | 1; 2 |
| **A ring, with half the shards** | 4 | 1.12; 1.12 | 1.50; 1.41 | 1.12; 1.12 | 1; 1 |

Each zone divides the shards into arcs, with staggered borders. Our first ring chose hosts greedily, as the copysets do. That put a node's hosting at one end of its arc, so its death loaded two peers and not four. The zones now host in turn.

Six peers for all other layouts failed the test of a dead node's spread, on nine nodes of one machine. So those keep their peers, and get only half the shards.

## The gain

24 nodes of one core at 40,000 events a second, in three alternate runs. Both changes are in it, and we did not time them apart.

| | Before | After |
| --- | --- | --- |
| µs an event, as one cluster | 490, 466, 473 | 395, 389, 396 |
| Against clusters of three, % | 154, 146, 148 | 127, 124, 125 |
| p99, ms | 108, 47, 54 | 36, 34, 37 |

**The aim of 120% is missed.** A node still has twice the peers of one in a cluster of three, twice the replicas, and eight times the clients.

## What it costs

- Hosting is coarser, and one node's death gives a peer up to half as much again, until [the balancer](382-hosting-by-capacity.md) passes that on.
- With a zone down, up to two thirds of an arc can be hosted only by the same two nodes. If both are robbed, nothing helps.
- A rebuild has four sources. Repair and growth scatter replicas as before, so a ring decays into more peers. Existing clusters keep their layout.
