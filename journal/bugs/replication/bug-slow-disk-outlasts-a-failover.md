# One slow disk made a failover take half a minute

`slow_disk_outlasts_a_failover`.

**Who found it.** One of our testers.

**How it showed.** Each fsync of one node took 1.4 s, which is no stall. Another node was killed, and its actors waited 17 to 33 s.

**The cause.** Elections failed, and each cost one or two of those syncs. A candidate with a fast disk gave up after a second, before the slow vote could come. And granted pre-votes waited behind any sync under way,
so both survivors won theirs at the same moment, and split the real vote.

**The fix.** A candidate waits up to 4 s for a living replica that has granted it a pre-vote, or told it to take over, and has not voted yet (`awaitsVote`). A pre-vote is granted at once, since it promises nothing, unless
the replica's term is not synced (`grantPreVotes`). Real votes, and refusals, wait for their sync as before. On real processes the wait is now 8.6 to 10 s, which is the syncs of one election, the fence and the turn.

**Test.** `TestBugSlowDiskOutlastsAFailover`, which wants one election.

**Cost.** If a vote is lost between its pre-vote and the ballot, the next election begins up to 3 s later than before. No format changes.

**What is left.** A slow node that won could hand the shard to the preferred one before it had served, which cost a second election. That was [mended later](bug-five-slow-disks-outlast-a-failover.md).
