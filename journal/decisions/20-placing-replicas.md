# Placing replicas

**Problem.** A layout must survive the loss of a machine or a zone, be even, stay even when a node dies, and give
each node few peers. It must also work where none of that is possible, as with three nodes on a laptop.

**One number for safety.** Rules with fallbacks ("distinct zones, else distinct machines, else...") would have to be
written once for founding, once for repair and once for balancing. Instead a set of replicas has a *risk*, a weighted
sum in which each wish outweighs all below it. Founding and repair take the node that adds least; balancing may make
any move that adds none. A property test draws uneven zones of uneven machines, works out by counting which promises
that roster permits, and checks those.

**How many peers.** Shards are dealt to a limited number of node sets, as in Cidon et al.'s copysets. For 300 nodes in
three zones and 4,096 shards, every setting gave each node 40 or 41 replicas and 13 or 14 shards to host:

| Peers asked for | Most peers of a node | Pairs of nodes that share a shard | Most hosted by a node, after the worst single death |
| --- | --- | --- | --- |
| 2 | 2 | 0.7% | 21 |
| 4 | 4 | 1.3% | 18 |
| 8 | 8 | 2.7% | 17 |
| **16** | 16 | 5.2% | 17 |
| 32 | 32 | 10.4% | 16 |
| no limit | 82 | 26.0% | 15 |

The third column is the chance that two nodes dying together stop some shard. We took 16: against no limit it has a
fifth of that chance and of the connections, for two more shards on one node. By this table 8 is as good; we kept 16
so that a dead node's replicas are copied from more sources, which we have not measured. Large clusters
[now take 6](51-packets-are-the-cost.md).

**What the property test found.** With 9 nodes in three zones, one death put 6 more shards on the busiest node. Hosting was
even, but sets recur in a cycle and so did the choice of host, so a node hosted beside the same few peers. Breaking
ties against repetition brought the worst gain to within 2 of an even share, for every size that the test draws (3 to 80 nodes).

**A wrong guess.** We thought that the 17 above came from one node hosting all five shards of a set, and made each
set's members take turns. Every figure in the table stayed the same, so that was taken out again.

**Hosting is evened along chains.** The node with too little often shares no shard with the node that has too much,
so the planner searches breadth first and shifts one shard along each link. That copies no data. Even with zones of
170 and 130, where replicas must range from 31 to 51, every node hosts 13 or 14.

**Shard counts are powers of two**, so that halving keeps shards equal: 32 for 3 nodes, 4,096 for 300, 8,192 for 1,000.
