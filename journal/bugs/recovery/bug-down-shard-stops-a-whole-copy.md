# A shard that goes down stops a whole copy of the feed

`down_shard_stops_a_whole_copy`.

**Who found it.** An independent tester.

**How it showed.** Two nodes of five died after a reader's first page. It got no further than their shard, and no turns, until they were back.

**The cause.** A cursor has one place for its copy, and turns come only after that.

**The fix.** None; it is open. Readers are promised all actors before any turn, and the PostgreSQL sink takes the first turn for the end of its copy. So to give other shards' turns meanwhile would have existing readers take a part for the whole. It needs a new format of cursor, and readers that ask for it.

**Test.** [The tester's script](../../../test/bugs/real/down_shard_stops_a_whole_copy/run.py), which is expected to fail.
