# Reading the new core as an enemy

**Problem.** The Raft log left Pebble for recycled segments. History and ids went into partitions that expire by one deletion. The id filter was redesigned,
leaders batch, followers apply late, and a read asks one follower. Each of those could lose an acknowledged turn, apply one twice, or show a stale read.
So somebody who wrote none of it read it against the promises, as in [46](46-reading-the-core-as-an-enemy.md).

No way to a lost turn, a repeated one or a stale read was found. Two lesser bugs were.

## What was found

**A node could panic if its disk failed during a purge.** The store's test of power cuts has one writer, no purges, and never goes on from a disk that it has cut.
So we wrote its complement, `TestNothingSyncedIsLostOverManyShortLives`. Four replicas, the checkpoints and the purges race on real goroutines, over segments of 32 KiB.
Each of 100 lives ends at some write, by a kill, a power cut or a full disk, about a third of them during their own start. The next goes on from what is left.
What a start finds must last from then on, since a replica acknowledges it.

Of 41 seeds none lost anything, and three panicked inside Pebble. A purge's compaction waited for its turn, the disk failed, and the purge cancelled it.
Pebble dropped the request but kept the compaction that it had picked for it, and panicked when our scheduler gave that its turn.
The node was about to stop anyway. But it would have ended with Pebble's stack trace, and perhaps before it had said what was wrong or marked a corrupt store as such.
No erasure is needed for this: a split, a dropped replica and a replacing snapshot each ask for a purge.

| Option | Why not, or why |
| --- | --- |
| Never cancel. | A stop would wait for the compaction, which on a failed disk may never get its turn. |
| Leave the call behind on a goroutine. | It would outlive the store that it uses. |
| **Stop the scheduler, then cancel.** | Only a close or a failure cancels, and after either no compaction is wanted. |

After that 60 seeds of 60 passed, and one more run under the race detector.

**A data folder from before the new log was condemned.** The store's layout had changed, and its format number had not. Pebble refused the old store for the name of
its merge operator, which we take for corruption. We tried the old golden folder: the first start said "the disk is corrupt", and the second set it aside and started empty.
In an upgrade every node would have done so. Nothing reads old formats, and nothing has to. But the number is now 2, and a node refuses a store of any other, untouched.

## What was ruled out

By reading, unless a test is named.

| Suspicion | Why not |
| --- | --- |
| Old frames in a recycled segment, or a user's bytes, pass for records. | The tag covers the segment's number and the offset, under a secret. No number is written to twice, since a start never goes on with an old segment. |
| Tables get ahead of the log, or of a vote. | A flush fsyncs the log before it makes a table, and a start checks how far they reach. The new test. |
| A second cut during replay leaves old rows on new ones. | It does, but replay's start moves only with the flush that follows all of it. The new test. |
| A spill brings back a replaced entry, or a truncation misses a spilled one. | One lock orders them, and the deletion is worked out anew in replay. The new test. |
| Replay writes over an ingested snapshot. | A checkpoint comes first. The new test, with other replicas writing meanwhile. |
| A failed disk recycles segments, since Pebble is told that its flush went well. | Renames and removals are dropped from the same moment as writes. The new test. |
| An old copy escapes, now that a start writes. | Those writes take no sync number. |
| An id expires early, or a ring's deletion takes live rows. | A shard has nine eras at most, which is three partitions of four. The deletion precedes the entry's own rows. |
| A restore shortens an id's life. | A backup turns the rings to the start of a partition. The oldest is then kept for 3⅛ eras more, and its rows are at least four old. |
| A split, a remnant or a stepped clock upsets the eras. | They travel with the applied mark, deletions keep to the replica's range, and no date is read. |
| A range of the filter lacks an id. | Unsaved ids are listed before the store is read. The tests had two partitions, so `TestRangesHaveTheIDsOfEveryPartition` now has all four, as they expire. |
| A read that asks one follower is confirmed by too few, with five replicas or during a change. | Raft still does the counting, and we only drop heartbeats. Members change one at a time, so there is no joint configuration. |
| A follower that has not applied serves as leader. | A lead begins only when its own term's first entry is applied. |
| An entry that waits for its batch is applied, or counted, unwritten. | Raft hears that it is stored, and that it is synced, only from the writer. |
| A gateway whose lease has ended calls an applied message not applied. | It says `minority` or `unavailable`, which both mean "unknown". |

## Not settled

- The journal's rows and entries changed under the same cluster version, as those of an unreleased one may. So probably nothing stops an empty node of this build from
  joining a cluster of the last, whose snapshots it would misread. We did not try it.
- Spills are background work, and admission does not count their backlog as it does compaction's. With a replica down and the node overloaded for long, the log might outgrow
  its 16 segments, and the next start be slow. We did not measure that.
