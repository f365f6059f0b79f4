# A recovery dropped turns that only a damaged disk's log had

`damaged_log_is_not_replayed`. It is what [`salvage_drops_surviving_turns`](bug-salvage-drops-surviving-turns.md) left, and broke P9.

**Who found it.** A test.

**How it showed.** Of three replicas one was lost, one was behind, and one was up to date on a disk with a bad block in a table. The slices in that block restarted from the replica that was behind.
Three committed writes of 269 went that way, although the damaged disk's log had them all.

**The cause.** A slice took its rows and its log from one replica.

**The fix.** Those slices now take their rows from the replica that is behind, the *keeper*, and the rest of their log from the damaged one, the *donor* (`internal/replication/replay.go`).
Each survivor tells the plan the terms of its log. The plan names a donor only if both logs have an entry of the same index and term, at or after all that the keeper knows to be committed.
By Raft's log matching the result is then the donor's own log, from which the shard's other slices restart anyway. So nothing is applied that the plan did not already admit, and what the keeper has
beyond that entry, which a later leader may have overwritten, gives way.

An earlier prototype wrote the entries into the keeper's running replica, and was not landed, for three reasons. These are the answers to them:

- *The old group might come back, and count entries from a condemned disk.* Nothing moves until the plan is confirmed and the keeper's replica has stopped for good. The entries go into the new group's log.
- *A second bad block might take away what the plan had promised.* Then the shard waits, and `keelhaul recover` offers a plan that says what it forgoes. So it does if the donor is lost. At first that held [only for some damage](../recovery/bug-second-bad-block-empties-actors.md).
- *Cutting back the keeper's log might destroy the only sound copy.* Its rows and entries stay as they are until the whole log is on its disk. One write then makes the new replica.

A disk that was set aside as out of date is neither keeper nor donor of a replay. If the two logs have different entries of one index and term, the shard waits too, and the keeper's log says why.

**Test.** `TestBugDamagedLogIsNotReplayed`, and `TestLogOfADamagedDiskIsReplayed` with real processes and a real bad block. `internal/directory/replay_test.go` has an overwritten entry, crashes of either node,
a log that is lost after the plan, and one of another history.

**Cost.** Cluster version 7, for a field in the table's rows and a new kind of stream. The plan has the new field `log_from`. Such slices are unavailable until the donor has sent its log, once for each damaged stretch.
A survey of a disk that was set aside also reads its logs. The times are not measured.

## What is left

There is no replay if the donor's log no longer reaches back to the keeper's, because it was truncated or is damaged too, or is 256 elections away. The plan then counts the entries that it forgoes, as before.
That is [`log_beyond_a_gap_is_not_replayed`](bug-log-beyond-a-gap-is-not-replayed.md).

At first there was no replay for [the upper half of a split that the keeper had missed](bug-missed-split-is-not-replayed.md) either.
