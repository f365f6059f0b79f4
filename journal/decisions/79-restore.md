# Restoring

## A restore is a forced recovery

Tokens must rise past any that the old cluster issued after the backup, which nobody
knows. The first plan was a floor for tokens in the table. But mail numbers needed one
too: a shard that had been recovered once, was restored, and was recovered again would
have reused its block of numbers, and had new mail taken for repeats. Forced recovery
already solves both, from one counter. So the new shards are founded with that counter
64 above the old cluster's highest, and neither tokens nor mail needed new code.

## Rows go through the log

Ingesting tables on each replica would write less. It would also need a second way to
make three replicas agree, and to resume. As entries, loads are replicated, may be
repeated, and follow a shard that splits or fails over. One rule makes them safe: a
shard takes loads only before its first fence, and no node fences while the table says
that a restore is under way. A shard without a host runs no turns, timers, mail or calls,
so none of those needed a switch.

A second run loads everything again. It keeps no record that could be wrong.

## Ages

Old shards have different ages, and a new one may hold rows of several. It must take
the highest, or new history would be filed before old, and calls would wait. But then
the youngest shard's ids would expire early. Not sweeping at all for one retention would
cure that, at the price of up to twice the disk. Instead the sweep lags by the
difference, until those rows are gone.

## Measured

Three processes and then five on one shared 32-core machine, at a load average of about
50, without keys, to a folder on the same disk. The data came from `keelhaul bench`:
4,056,655 rows, 572 MiB, stored as 189 MiB. Each figure is one run.

| Command | Time |
| --- | --- |
| `backup --parallel 1 --node-rate 1000` | 14.5 s |
| `backup --parallel 8 --node-rate 1000` | 1.7 s |
| `backup` (32 MiB/s a node) | 6.8 s |
| `backup verify` | 0.3 s |
| `restore --nodes 5`, from 32 shards to 64 | 5.7 s |

A backup of the restored cluster had the same number of rows. The command used 16 ms of
CPU for each MiB of rows that it backed up.

`bench --rate 10000 --duration 15s` had a p99 of 12.9 and 41.7 ms alone, and of 17.9 and
25.1 ms with a backup during 5 to 7 of those seconds. No answer was wrong. The machine's
noise is larger than the backup's effect, so this shows only that the effect is not large.

## Not built

Incremental backups, which history's eras would suit; and nodes that write to the store
themselves, which is what a cluster of many terabytes would want.
