# Erasing an actor

## The problem

An erased actor's state, collections and timers, and the bodies and replies of its turns, must go from every answer at once, and from the disks in a known time.
Its positions and ids must stay. It may have millions of turns, and a store that never rewrites old history ([124](124-partitions-that-expire-whole.md)) would keep them until they expire,
and replies to ids that are kept for life, for good.

## Three stages

1. **One entry** deletes the state, collections and timers, and notes the position. Readers blank every turn and receipt up to there. An actor with over 256 timers or refusals needs more entries first.
2. **The host has the rows rewritten**, 256 or 4 MiB in an entry. The note is the only state, so the next host simply begins again.
3. **Each replica purges its disk.** The request is a row of the same write. Once an hour, and a minute after a start, the disk compacts the spans that were asked for and renews its write-ahead log.

We considered a key for each actor, which erasure would destroy. Every turn and every read would pay for the cipher, and the key's own row would still need stage 3.

## Where the bytes hid

The tests plant random bytes in every kind of row, check that a search of the files finds them, erase, and search again. Each of these has a test that fails without its remedy:

| Where | Remedy |
| --- | --- |
| A table that holds a row and its replacement, since a snapshot was open when it was written. Pebble's manual compaction leaves it alone at the lowest level. | Wait for older snapshots. Then write a deletion of range keys, of which we have none, which must be merged with every table of the span. |
| A node that once had a replica, or whose replica was replaced by a snapshot, and so never applies the erasure | Dropping or replacing a replica asks for a purge too. |
| The Raft log of a quiet shard, too short to be worth truncating | An erasure has it truncated as soon as every replica has the entry, and then purged. |
| The log of the lower half of a split, which has the upper half's old turns | A split does the same. |

## What is promised

While all of the shard's replicas are up, the bytes leave their files within an hour of the second stage, plus the time that a running backup and the compaction take. A replica that is away keeps its own, and
makes the others keep their logs, until it is back or replaced.

Not reached: backups, stores that were set aside, remnants of missed splits, mail that is parked or on its way, what other actors were sent, and whatever the file system keeps of deleted files.

A purge rewrites whole tables, about one for each level and partition that the actor has rows in, and all of a shard that was replaced by a snapshot. We have not measured that on a large store.
The API has no route to erasure yet, so the simulator's clients cannot ask for one. `TestErasureIsFinishedAfterAPowerCutAtAnyStep` and `TestPurgeSurvivesAPowerCutAtAnyStep` cut the power after each entry and at each write.
