# Finishing the erasures that were undone

## The problem

At cluster versions 12 and 13 [a call's end could undo an erasure](../bugs/erasure/bug-erasure-from-a-producer-is-undone.md). Its fix leaves the data that such clusters still show, and nobody can list the actors that were hit.
Each actor's mark of its last erasure has the true position. Marks and producers both came with version 12, so every actor that was hit has one.

## The choice

A job of [the sweep](187-the-sweep.md) finds the marks, and asks for the second stage again, up to that position. It uses the erasure's own code, which changes no later turn and no row that is redacted already.

It begins when the table reaches version 14. Before that an old host could undo an erasure in a slice that the sweep has passed. A shard notes the version at which it began empty, so a new cluster has no such sweep. A restored one does, since its backup may be older.

| Option, not built | Why not |
| --- | --- |
| Only actors that have a producer's epoch | Cheaper, but it rests on our having found every read that could fill the cache |
| Only actors with a row that is not redacted | The search is the second stage's own walk, and would run in the actor's mailbox |
| Readers go by the mark | It costs every read of the history and the feed, and leaves the data on the disks |

## The cost

One walk through the counts of mail and calls, and two small commits for each actor that was ever erased. Their files are rewritten at the next hourly purge.
