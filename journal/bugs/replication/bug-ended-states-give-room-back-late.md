# Ended actors gave their room back only after minutes or hours

**Who found it.** An independent tester, on real processes: `ended_states_give_room_back_late`.

**How it showed.** 110 s after every actor had ended, sends still got 429.

**The cause.** Only a merge of all heads freed a large state under a small one, and that rested for a minute, and a second for each MiB.

**The fix.** A short disk flushes every 5 s, and [surveys its runs](bug-forgotten-ids-give-no-room-back.md). A test showed the like for items and timers, which are in Pebble: their compaction needed more than was free. So a span with enough deletions is rewritten a few rows at a time, each step by an ingestion that cuts the old rows out of every level. A table that was cut still holds them, so a purge also rewrites every such table.

**Test.** `TestAFullNodeResumesOnceActorsAreEndedOrErased`, `TestRewriteKeepsTheRowsOfSnapshotsAndThroughPowerCuts` and `TestPurgeReachesRowsThatARewriteHasCutOut`.

**Cost.** Neither runs while a backup or a copy of a shard holds a snapshot.

**What failed.** To compact the tables with many deletions did not fit, or waited for good behind a compaction that did not. A rewrite that began with few deletions used up the room of the turns that would have brought more, so it must now be sure of its end, or free a sixth.

At first a reader could miss a row, since Pebble cuts the old rows out a moment before it shows the new ones. On real processes one replica then diverged. A read that overlaps such a step is now repeated: `TestReadersMissNoRowDuringARewrite`.
