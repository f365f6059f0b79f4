# Needed copy is throttled

`needed_copy_is_throttled`. Open; no fix has been tried. [Its script](../test/bugs/real/needed_copy_is_throttled/run.py) shows it.

**Who found it.** An independent tester, whose report follows.

Harm: promise. After one kill an actor waits 17 to 34 s, by the size of its shard. Before that, a follower stays behind for as long as the load lasts. No loss or wrong answer.

Needs: ordinary faults (a short pause, and a minute later a kill), on nodes that are over 60% busy, where one shard takes most of the bytes written. The follower shows as behind by then.

Promise: "Actors whose node fails resume on the majority side within 15 seconds" (BRIEF.md). A node catches up "on a busy machine as background work unless a shard needs it" (docs/cluster.md).

Trigger: three nodes of one core, 64 shards, about 70% busy with small sends. One actor takes 15 documents of 400 kB a second. A follower is paused for 6 s. 65 s later the host is killed.

Seen, in 5 of 5 runs, with pauses of 6 or 14 s and the kill 30 to 65 s later: the follower is still behind at the kill, and the actor resumes after 17 to 34 s. The other shards take 9,000 sends a second or more meanwhile.

The survivors used 63 to 88% of their cores in two of those runs (34 and 26 s), and up to 98% in the others. After a pause of only 1 s the follower had not caught up in 40 s either (that failover took 6.8 s), and once it fell behind with no pause.

Control (a tenth of the small sends, with the same pause): nobody is behind, and the actor resumes in 0.2 s.

Cause (by reading; the control agrees), in internal/replication:

1. `throttle.review` (throttle.go) gives a busy node 2.5 times what it *proposes itself*, or 3 MiB/s a core, and fetch.go charges a *follower's* fetches to that. A shard that another node

writes faster is never caught up with, though the comment says that "every catch-up ends". Its lag outgrows the log's share, and it then needs a snapshot.

2. `sendSnapshot` and `takeChunks` always call `throttle.wait`. Unlike a fetch, they never ask `group.needs`. So a shard that can commit nothing without the copy gets it at 3 MiB/s a core.

Fix to try: throttle no snapshot that a quorum waits for, at either end, and let it pass those in the background. Base a follower's limit on what its shards' leaders write.
