# A redelivery after seven days was applied again

`id_forgotten_after_retention`: with no option given, a charge that was sent again after the retention was charged twice.

**Cause.** An id expired with the history unless its message had `KeepID`. The safe choice was the one that had to be asked for.

**Fix.** Every id is kept for its actor's life, with its first answer, in the rows that `KeepID` used. Splits, snapshots, backups, erasure and the filters knew those already.
A message waives this with `actor.ForgetID`. Parcelwise waives none. `KeepID` still compiles, and changes nothing.

**The ids that are on the disk already** lie in three [partitions](../../decisions/124-partitions-that-expire-whole.md) that were emptied in turn, and a row does not say which message it was for.
So those partitions are never emptied or written again, and waived ids have three new ones. The change is made by the first fence of a new host, which sets `keeps_ids` in the shard's
`Meta`. Older entries that a replica applies late thus do what they did on the others, and the replicas' checksums agree. An old backup restores into the old partitions.
A host looks once whether its shard has rows in each, and searches only those that do. What expired before the upgrade is gone.

**Tests.** `TestBugIDForgottenAfterRetention`, `TestOnlyAWaivedIDExpires`, and those in `internal/journal/inherited_test.go`, which take old ids through a split, a restore and an erasure.
The audit's `retention` now holds every repeat to its first answer.

## Cost

An id's row is its actor's address, the id, some 38 bytes, and the reply. Measured on one replica's store after a full compaction, with a million ids,
addresses such as `shipment/MSKU7000001`, and replies such as `{"events":17}`:

| Bytes an id | In the row | On the disk, 50,000 actors | On the disk, 100 actors |
| --- | --- | --- | --- |
| A random UUID, as text | 106 to 109 | 83 | 90 |
| `customs/88000001`, counting up | 86 to 89 | 46 | 48 |

That is for each replica, and for ever: `End` and erasure keep ids too. Worked out for 80,000 UUIDs a second on three replicas, it is 1.7 TB a day, or 2.1 TB a year on each of 300 nodes.
Backups and the copying of shards grow with it. Memory does not, since [the filter](../../decisions/142-a-filter-for-any-number-of-ids.md) has a budget. Random ids beyond that budget cost a read each.

Kept ids are not partitioned, so compaction rewrites old ones along with new. `BenchmarkFullStore`, one run each on a busy machine, after some two retentions:

| An event in the full store | Ids expire | Ids are kept |
| --- | --- | --- |
| Shallow: processor time, and bytes written to tables | 35 µs, 536 | 38 µs, 778 |
| Deep | 82 µs, 2,031 | 73 µs, 2,571 |

The times are within the noise. The bytes written will rise further as the ids pile up, which this does not show.
Cluster version 3 has two more fields and three more kinds of row; a snapshot has 30 spans, where it had 27.

**Not taken.** Keeping only a hash of the id, or dropping the reply after the retention, would save perhaps half. But a repeat is owed its first answer, and the filter's ranges need ids in their order.
Moving the old rows at the upgrade would have rewritten a week of ids through the log.

**Attacked.** An independent reviewer took old ids through a snapshot, with two turns of every ring before and after it (`TestInheritedIdsOutlastASnapshot`), and they held. The tests fail with the fix undone.
