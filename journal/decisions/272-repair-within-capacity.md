# Repair within capacity

## The problem

Six nodes in three zones ran at 75% of saturation, and one zone was cut off. After a minute its replicas were rebuilt on the other four, whose goodput fell from 10,700 to 5,200 a second.
The copies were background work already. But each new replica goes on taking its shard's writes, so every survivor had half as many again, and half as much again on its disk.

## Options

| Option | Outcome |
| --- | --- |
| Wait ten minutes for a zone of two nodes, as for three | Done, since such a zone is likely to return. It only postpones the harm. |
| Slow the copies | [Done](270-a-zones-return.md), but the lasting cost stays. |
| Stop when a node is overloaded | Too late: small shards are all copied before a sample shows it. It is kept as a second condition. |
| Go by the machine's idle time | On a shared machine there may never be any, and nothing would be repaired. |
| **Predict from what a replica costs the node now** | Chosen: its own processor time, and the mean bytes, for each replica. |

The prediction is too high, since hosting does not grow with the replicas and batches get cheaper. So it is applied only when over a fifth of the nodes are away: a cluster that is always at 70% must still mend one dead node.
Samples taken during copies may lower the estimate and not raise it, or an idle cluster's repair would hold itself back.

The same story now keeps its goodput: 21,964 a second in the first minute, and 23,149 after. That run shows only the longer wait. The prediction is tested on whole nodes under virtual time, with scripted readings, and not on real processes.

## What went wrong

A store that was set aside is deleted only when a copy finds no room. The planner now never began that copy, so the store stayed for ever. An existing test caught it. A node with such a store reports its room as unknown.

## What it does not know

A repair at night is allowed by the night's load, and the day's peak may then be too much for two zones. The directory's leader would have to remember peaks across its changes.
