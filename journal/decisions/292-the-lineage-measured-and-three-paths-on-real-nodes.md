# 292. The lineage measured, and three paths on real nodes

[287](287-three-fixes-of-wrong-answers-checked.md) said that a snapshot's [lineage](../bugs/replication/bug-running-copy-outruns-its-original.md#a-snapshots-lineage) has no bound. It also left some paths that had only been read, or run within one process.

## The lineage has no bound

Three replicas in `test/rig`, one of them down, with logs of 64 KiB. One cell was overwritten, an entry at a time. These are the leader's figures from one run, on files in memory; the follower kept as much.

| Entries | Rows | Bytes | Opening it at a start |
| --- | --- | --- | --- |
| 10,000 | 6 | 77,611 | 4 µs |
| 50,000 | 30 | 388,382 | 3 µs |
| 100,000 | 61 | 789,787 | 48 µs (the follower: 7) |
| 200,000 | 123 | 1,592,725 | 6 µs |

So it is 8 bytes an entry, which comes to 0.7 GB a day at 1,000 entries a second. **A start does not scan it,** though 287 said so: `openLineage` stops at the first row.
Within 15 s of the replica's return the other two had none left. The returned one had 1.6 MB from its snapshot, and none after 80 KiB more of writes.

It begins only once a shard has outgrown its share of the logs' 8 GiB, and a repair ends it. So it takes a node that stays away with no other to take its replicas, as in a cluster of three.

No bound was built. Each that we thought of breaks something that matters more:

| Bound | Against it |
| --- | --- |
| Keep the newest sums | A copy is still refused. But so is a sound snapshot, by a replica that was away for longer. If those two are the only majority, the shard waits for a vouch, against promise 5. |
| Keep the oldest | Of five replicas, a second may lag from later, and waits likewise. And a log that reaches past the last kept sum may have forked there, unseen. |
| Keep a window at each laggard's position | Only the leader knows those positions, and it may be wrong: a replica can take a snapshot whose acknowledgement is lost. The width would be a guess. |
| Take snapshots on trust past the bound | That lets the copy in again. |

The missing fact is that the absent replica will never be asked to compare. A committed entry could record it, by taking that replica's vote away until it is rebuilt. That changes how a shard of three survives its next failure, and is no small fix.
It is the open bug `lineage_grows_while_a_replica_is_down`.

## A snapshot across the upgrade

Three real nodes with 64 shards began on `3d76f26`. While n3 was down, one actor got more than its shard's share of the log, in messages of 0.9 MB. In each run n3's metrics showed one installed snapshot.
Each check read 100 actors, repeated an old id to each, and sent each a new payment. It was made with n2 and n3 alone, with n1 and n3 alone, and with all three.

| n3 stopped | The log was outgrown | The old nodes ended by | n3 returned beside | The first check took |
| --- | --- | --- | --- | --- |
| before the upgrade | before it | SIGKILL | both others | 1.4 s |
| before | before | SIGTERM | n2 alone | 2.3 s |
| before | before | SIGKILL | n2 alone | 2.3 s |
| before | after | SIGTERM | n2 alone | 2.6 s |
| after | after | SIGKILL | n2 alone | 2.5 s |

Each ran once. Every answer was right, nobody had to vouch, and no disk was set aside.

## An actor that is erased after a restore

287's first find, on three real nodes with a provider that keeps receipts. Three accounts had a `debit/1` that was skipped, and that the provider had not booked. After the backup two of them paid a fee of 300, and all were erased.
After the restore the erasure was replayed first, and then each got a fee of 300, which was new only for the third.

All three calls were parked as `debit/1`, and stayed so through a kill of all nodes. `calls answer` and `calls skip` ended the first two with nothing sent, and `parked retry` sent the third. The provider took 300 from each, once.

Two things misled the operator:

- `doctor` said that these calls had failed repeatedly, would be tried again, and needed a mended handler. None of that is so. Its words now allow for a parked call.
- Such a call has one id in `calls list` and another in `parked`, and `parked retry` answers `not_found` to the first. The manual now says which command takes which.

## Folders of formats 4 and 5

A build of `35cdc63a` was started on folders of format 5, and today's on folders of format 4, each after a kill and after SIGTERM. All four exited with 1 and "it is in format N, which this program does not read; run the version that wrote it".
No file's name or contents changed. Only the empty `lock` had a new time. The build that wrote the folders then served all 50 actors from them.

## Not tried

Five replicas, load or a reboot during the upgrade; parked calls after a forced recovery on real nodes; a lineage of gigabytes, or one that fills a disk.
