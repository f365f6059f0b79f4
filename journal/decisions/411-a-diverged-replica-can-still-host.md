# 411. A diverged replica can still host

## The problem

`diverged_replica_hosts`: bad memory changes a row on one replica, which takes the lead before the background comparison comes by. It then answers from that row, and its next turn spreads it.
[Decision 356](356-twelve-proofs-checked.md) found that this has no proof, since two sound replicas are in reach. That stands. **No fix was built, and the bug stays open.** This entry says what each would cost.

A row can be wrong in three ways: changed, missing, or replaced by an older one. A missing receipt charges a fee twice, so a fix has to cover all three, for every kind of row.

## Options

| Option | Finds | What stands in the way |
| --- | --- | --- |
| Compare the shard before hosting it | All | A failover would read the whole shard on two nodes, and must take under 15 s. Comparing only small shards would pass the open test, and help nobody with real data. |
| Have a second replica repeat each read from the disk, also those that find nothing | All | [At full size](364-where-the-time-goes-at-full-size.md) reading the store is 11% of the nodes' CPU, so that much more at least. Each such turn would also wait for a second disk. One cold head takes 8.9 µs (`BenchmarkColdHead`, one run on four busy cores). |
| A turn carries the hash of what it read, and followers check it | All that turns read | The same reads, which followers now skip. And a verdict must be the same on every replica, so it cannot rest on a row that may differ. |
| A checksum in each row | Changed rows | A row whose key has changed is never read, and so looks absent. Every format grows by some 5 bytes, while receipts are meant to shrink. |
| A checksum in heads alone | Changed states | Receipts, mail, timers and items stay as they are, so the issue would too. |
| Check rows where the store moves them | Nearly all, before they are on the disk | See below. |

## The one to build

On the disk, blocks have checksums. A row is unguarded only in memory: in the memtable, and between the blocks that a flush or a merge reads and those that it writes.
So keep a sum of the rows' hashes, keys included, that does not depend on their order. Take it from each batch as it is applied, and from each input of a merge. Compare it with that of the finished file, and of the rows that were dropped on purpose. A row in the memtable needs its own hash, to be checked when it is read.
That changes no format, asks no other node, and stops a wrong row from ever being saved.

It costs two hashes of a row at each rewrite and a read of each new file, which was not measured. Our own memtable and runs could do it. Pebble's compactions have no such hook that we know of, so items, timers and mail would need another way.
Rows that diverged before, as under a release from before cluster version 7, need one whole comparison, and a record that it has ended.
