# A type's own retention

## The problem

The retention is one value for a cluster. A customer's name and address stayed in the history for as long as a shipment's scans.

## The options

We built one, and only reasoned about the others.

| Option | For | Against |
| --- | --- | --- |
| A ring of partitions for each retention | Longer ones too, and expiry reads no row | 12 kinds of key each, and 14 are free. The feed has one order for all types, and finds a turn by its era. |
| Hide old turns from readers | No work | The bytes stay, in backups too, which is what the user asked us to end. |
| Erase each actor up to a position, when its time comes | Exact | A row for each turn, and about 1 ms of CPU for each actor and period. With steady traffic every hourly purge would rewrite the whole store. |
| Delete the type's rows, an era at a time | Frees the most | Holes in the feed, and an oldest place for each type in every cursor. |
| **Redact them, an era at a time** | Readers need no change. One more write a turn, and one rewrite a partition. | Up to an era and a quarter late. Only shorter than the cluster's. |

We took the last. It is called `ShortenRetention`, since `Retention(7 years)` would silently give seven days.

The shard records the last era that is done for each type, so a failover repeats at most the reading of one. The walk passes other types' rows with one seek for each slice and length of address.

## What is left

A feed's reader that is further behind gets turns marked `erased`, and no 410. Replies stay with their ids, as they do under the cluster's retention.
A type cannot keep its history for longer than the cluster. The cost under load has not been measured, and no run of the simulator lasts long enough to meet it.
