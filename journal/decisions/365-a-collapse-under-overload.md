# A collapse under overload

## The question, written beforehand

[At full size](364-where-the-time-goes-at-full-size.md), 52c60ca6 served 540,000 events a second with a zone down, where 1f78b599 had served 956,000. The machines differed, and some forty changes lie between.
Is it the machines, the halved shards, the nodes or the client? The model on 32 cores has nodes of three cores, and did not show it.
Nine nodes of 8 cores and three for the load are the fewest that have a ring and the same load on each node. They run each variant in turn, for a minute.
