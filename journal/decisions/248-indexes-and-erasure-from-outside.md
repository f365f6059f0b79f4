# Indexes, erasure and retention, tried from outside

These three features were checked through HTTP and the command line alone, from their manuals, by someone who had not written them. Each run had three real nodes on one machine.
There were eight runs, of about seven minutes in all. That is a broad look, and no soak. The scripts were not kept.

## What held

"Agrees" means that every page of every `eq` query gave the same keys and positions as a read of each actor, once the load had stopped.

| Trial | Result |
| --- | --- |
| A rolling deploy adds `--index` to 80,000 shipments, under sends and erasures. Each node is then killed in mid-build. | Agrees. |
| A backup with about a fifth built, restored | 503 while the build goes on, and then agrees. |
| Two of three disks lost and a forced recovery, in mid-build and again afterwards: 12,000 shipments | Agrees both times. The built index answers at once. |
| 20,000 shipments stored by 3d76f26, opened with `--index`, with erasures and a kill | Agrees. An erased actor's old id is known, and its old timer does not fire. |
| 28 odd texts (empty, NUL, emoji, 255 to 5,000 bytes) under odd keys, in pages of one | Agrees. |
| 140 comparisons at the ends of `int64`, `uint64` and `float64` | All right. |
| 24 odd queries and damaged cursors | A right answer or a clear 400. A cursor damaged in its first 8 bytes gets 410, as another version's does. |
| 300 shipments, each given a timer, a fee and an erasure in one batch, and then a kill | Each fee is charged once, and no timer fires. Repeats are not applied, and new fees are. |
| Five accounts erased once or twice, with debits hanging, failing or done, and settled again through a kill | The provider sees each amount under one key. |
| An actor of 8,000 turns erased, and at once its host killed, or all nodes | No body in the history or the feed, and no gap. |
| A watch and a feed's cursor across a `DELETE` with no id | Both give the turn with `erases`, and go on. |
| `ShortenRetention` of 8 s in a cluster of 28 s, with a kill | Bodies are there at 4 s and gone at 21 s. Another type keeps its own. |
| `KeepIDsAfterEnd` of 35 s, with all nodes killed at 34 s | All ids are known at 30 s. At 65 s only ended and erased actors have lost theirs, and an erasure still counts once. |

## What did not

**[A replayed erasure can pay twice](../bugs/erasure/bug-replayed-erasure-pays-twice.md)** after a restore or a recovery. It is open.

**In a rolling deploy, old nodes answered 404 for an index that new ones were building.** Clients take 404 as final, so behind a balancer a query failed or waited by chance.

| Option | |
| --- | --- |
| 503 for every unknown index | A misspelt name would be retried until the caller gave up. |
| The cluster records the names of indexes | More state, which a rollback must take back. |
| The node asks every shard's host | Chosen. It costs one request a shard, as any query does, and stores nothing. |

So 404 now means that no host has the index either. Old nodes still say so until the first new one hosts a shard, when no build has begun. While a shard is down, a misspelt name gets 503.
`GET /v1/indexes/{type}` still lists only the node's own.

## Mistakes in the check

The first build, of 15,000 shipments, was over before the backup and the kills, so it was run again with 80,000. One run seemed to leave erased bodies in the feed. It had 1,370 actors that its script
never made, most likely from another script that had shared its ports. On ports of its own, the feed had just the 311 expected, and none of the erased notes.

## Not tried

Splits, full disks, network cuts and power losses; queries judged while turns are in flight; bytes in the files after the hourly purge; tokens and roles; the three clients; an index function that hangs or crashes;
and retention by type across a restore or a recovery.
