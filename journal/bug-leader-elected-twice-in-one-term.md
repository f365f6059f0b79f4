# One node was elected twice in one term, and two logs forked

`leader_elected_twice_in_one_term`.

**Who found it.** One of our testers, by reading `advance` against etcd raft's own code.

**How it showed.** Three nodes, a pause, one slow disk and some kills. A node won term 4, was killed, and won term 4 again with a
shorter log. Two replicas then held different entries under one term and index, which Raft takes for the same. When the shard was
handed to the one with the dead branch, 30 of 31 acknowledged fees were gone.

**The cause.** With asynchronous writes, etcd raft holds back a candidate's vote for itself until the new term is synced, but lets its
requests for the others' votes leave at once. Two of three, or three of five, are a majority without the candidate. So it could lead
a term that its disk had never heard of. No finished sync was lost, so no check of the disk could notice.

**The fix.** The requests ride on the write of the new term, and leave after its sync (`advance` in `internal/replication/group.go`). Every
election passes there: a campaign or a hand-over, of a shard or of the directory. The candidate's time for the ballot stands still meanwhile.

The other way is to ask at once, and count no votes until the candidate's own is in. That costs nothing, and is not enough. The
request would describe a log that a kill can still shorten, and a late answer to it would count in the next life's election for the same term.

**Test.** `TestBugLeaderElectedTwiceInOneTerm`, for three and five replicas, campaigns and hand-overs, a shard and the directory.
`make sabotage` has it as "sync before asking for votes". `TestElectionEndsThoughEverySyncIsSlow` guards the ballot's time.

**Cost.** One more sync in a row for each failover and hand-over: three where there were two. No format changes. A node has the bug until it is upgraded.
