# Keys and entries

These are the choices that could not be changed later without rewriting every
disk. None was measured against a rival: each rival fails a requirement outright.

## A key has a slice, not a shard

`kind · slice · order · actor · name`. A slice is the top 14 bits of the address's
hash, and a shard is a range of slices. A split therefore changes two descriptors
and moves no row.

The first sketch put the whole 64-bit hash in the key. That works for rows that are
found by actor, and not for the two kinds that must be found in another order:

| Layout of the timers' due index | Trouble |
| --- | --- |
| due time first | One index for the whole node. To copy or drop a shard means scanning every timer. |
| shard, then due time | A split must rewrite it. |
| **slice, then due time** | A host keeps one "next due" for each slice, 8 bytes, however many timers there are. |

History has the same problem with its expiry, and gets the same answer: slice, then
era. With that, 14 bits serve every kind, and a shard is eight contiguous spans. The
price is a ceiling of 16,384 shards, 16 a node at 1,000 nodes.

## An entry is rows, not operations

A turn carries its state, its history record, and opaque puts and deletes. The host
works out what to write; replicas check token and position and nothing else. So
replicas run no application code, and a new feature that needs only new rows needs
no new logic on them. The host pays with a read to learn an old timer's due time.

A turn also names the activation that took the turn before it. Position alone is
not enough once turns are pipelined, and `TestPositionThatMatchesByAccidentIsRejected`
shows the fork that it would let through.

## The token is a counter, not the Raft term

The term was the obvious token. But a host that cannot tell what became of an append
must fence again, and may well do so within one term. And a shard born by a split
starts its terms afresh. A counter in the shard's own state covers both. A forced
recovery raises it by 2^32, past any token that the lost replicas can have issued.

## Expiry follows a shard's age

Ids are kept for seven days, and a clock that steps forward a week must not make a
shard forget them. So entries carry the shard's *age*: the time for which it has been
hosted, summed from monotonic clocks. It can only run slow. Rows are filed by era, a
seventh of the retention, and live for seven to eight eras and a bit.

History goes by one range deletion for each slice and era. Ids cannot be filed by
era, or every send would look in eight places. They are swept instead, 1,000 rows
to an entry, so that all replicas delete the same ones.

A new replica still receives history with its snapshot. The layout would let it
vote first and fetch history after; that is not built.

## Backups

Entries, mail and its receipts carry a backup epoch, so that shards can be cut at
points that agree about every message between them. See [78](78-backup-cut.md).

## Sizing

We stored 300,000 events of the benchmark's mix (100 bytes of random padding each), compacted one
replica and counted. An id row takes 81 bytes with its key, and 36 on disk. A history row takes 208,
and 126 on disk, and charges and timers make it 1.15 turns an event. So an event keeps 182 bytes on each
replica. At 80,000 events a second on 300 nodes that is 800 events a second a node: 480 million in
seven days, or 88 GB once compacted. Shorten the retention at `init` if that is too much.
