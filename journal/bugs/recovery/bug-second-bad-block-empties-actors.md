# A recovery lost more than its plan said

`second_bad_block_empties_actors`. It broke P9 and P40, and the last release has it too.

**Who found it.** One of our testers.

**How it showed.** A plan restarted shards from a damaged disk, and said that nothing would be lost. More blocks of that disk went bad before its rows were copied. Those shards stayed unavailable,
while `keelhaul recover` said that there was nothing to recover. A restart of the node brought them back with 24 to 45 of 1,500 shipments empty, although a sound replica had their rows.
If `set-aside/` was lost after the confirmation, its shards waited for ever, and `recover` left them out too.

**The cause.** The table said which node a shard was to restart on, and not what it was to keep. The keeper took whatever it could read by then. A node also read its old disk only once in its life,
and a shard that was being recovered counted as working for as long as its keeper ran.

**The fix.** The shard's row now has the plan's *promise* (`internal/placement/promise.go`): the last entry of the log, and how many slices may be unreadable.

- A keeper takes no less, whether it copies rows or replays a log. The same mistake was there too: a log that had lost its end was taken as it was.
- A read that finds new damage has the node survey the disk again.
- `recover` plans a shard anew if its promise can no longer be kept. That plan counts as forgone whatever it lacks of the promised log, even if the disk is gone.
- A copy that fails leaves no rows behind. One that would replace an earlier copy first reads its source through.

**Test.** `TestBugSecondBadBlockEmptiesActors`, and beside it a lost folder, a shorter log, and damage that only the copy finds.

**Cost.** Cluster version 7, for a field in the table's rows. Such a shard is unavailable until an operator confirms a second plan, even if that loses nothing.

Before cluster version 7 a row cannot carry the promise. There [the keeper saves it](bug-old-cluster-loses-more-than-planned.md).
