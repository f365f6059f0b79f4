# Where an index lies

## The problem

To find the shipments that were held at one port took a scan of 88 s a million, or an index actor and a send at four places. An index must agree with every acknowledged turn, and survive splits, backups and erasures.
It must cost nothing to a type that has none, and little to a turn that does not change it.

## The rows

| Option | Why not, or why |
| --- | --- |
| Partitioned by value, and kept up by mail | One seek a query. But it lags its turn, and one status would be one hot shard. |
| One sorted run for each shard | One seek a shard. But no key has a shard in it, which is why a split moves nothing. |
| In the host's memory | Every failover would read all of a shard's states. |
| **In each actor's own slice** | Whatever moves a slice moves its part of the index. Entries and the applier did not change. A query pays up to 16,384 seeks. |

Only the last was built.

## Knowing the old value

A turn that changes a value must delete the old entry.

| Option | Why not, or why |
| --- | --- |
| Run the function on the old state | No read and no extra row. But a function that was changed under the same version would leave entries for ever, and an erasure would need the program. |
| Keep the values in the head | No read. But every turn would carry them, changed or not. |
| A row that lists the actor's entries | Exact under any build. But a cold actor's every turn would read it. |
| **That row, read only if the function gives the old and the new state different values** | An unchanged turn costs two calls. A change costs a read and three rows. |

A panic on the old state counts as a change. Otherwise an actor whose state is older than the function could take no turn, not even the one that mends it.

We first meant to fail a turn whose text is too long for a key. But then a new index would refuse events that were taken the day before. A long text is cut at 256 bytes and given a hash, which keeps equality and every allowed bound exact.

## What it costs

The standard mix, saturating three nodes of four cores each on a quiet machine, in alternating runs of one commit. Six events in ten change the status.

| | µs of CPU an event | Events a second |
| --- | --- | --- |
| Without the index | 86.8, 78.1, 85.4, 82.6 | 110,775, 122,968, 110,126, 120,510 |
| With it | 86.1, 92.5, 99.7, 91.5 | 117,126, 110,259, 96,937, 112,740 |

That is 8 µs or a tenth between the medians, and so about 13 µs a change, though the ranges touch. To keep the list in the activation would save the read, and was not tried.
The cost where no index is declared is a few tests of an empty list in each turn, and one scan of a short span in each fence. It was not measured apart.

## What went wrong

Values are in keys, and the store's manifest records the first and last key of every table. Given an indexed secret, the test that searches the files after an erasure found it there, with an item's key and a timer's name. A purge now renews the manifest.
