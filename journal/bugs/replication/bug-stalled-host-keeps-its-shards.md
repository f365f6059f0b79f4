# A host whose disk had stalled kept its shards for a minute

`stalled_host_keeps_its_shards`.

**Who found it.** One of our testers.

**How it showed.** The fsyncs of a busy node with little memory hung. It said that it gave up its shards, but some had no host until it exited, 62 s later.

**The cause.** Its last entries had left its memory and were not synced, so no follower could fetch them. Raft hands over only to an heir that has the whole log. The hand-over timed out and was renewed for ever,
and the leader's heartbeats kept the followers from electing another.

**The fix.** A leader that is unfit, and whose hand-over has failed once, also stands back as one with bad links does: it stops beating for 4.5 s, if the others are enough to elect one of themselves (`resignUnfit`).
The entries that they lack were not committed. This does not depend on why the hand-over failed. On real processes every shard served within 4.7 s of the stall, in five tries.

**Test.** `TestBugStalledHostKeepsItsShards`.

**Cost.** A node that stops or drains, and whose heir takes over 1.5 s to catch up, may now be replaced by an election rather than by that heir. No format changes.
