# With five replicas on slow disks, a failover took over 15 s

`five_slow_disks_outlast_a_failover`.

**Who found it.** One of our testers.

**How it showed.** Five replicas, a light load, and every fsync slow. This is the longest wait after a kill, on real processes. The earlier figures are of one or two runs each, and the later of two or more.

| A sync takes | Before | After |
| --- | --- | --- |
| 1.0 s | 11.3 s | 6.3 s |
| 1.7 s | 32 s, and over 50 s | 11.8 s |
| 1.9 s | not run | 13.6 s |
| 1.45 to 1.9 s, at random | not run | 14.8 s |

**The cause** had three parts.

1. The first in line [asks for votes only after its sync](bug-leader-elected-twice-in-one-term.md). Nobody knew of its election meanwhile, so the second won a pre-vote from the two others, and the two split the vote.
2. If the second won, it handed the shard to the first before it had served, which took all those syncs again.
3. A failover is five syncs in a row: the candidate's, the voters', the leader's first entry, the fence and the turn. A busy log began its next fsync at once, so each step just missed it, and took two.
   With the first two parts mended, syncs of 1.7 s still made 16.5 to 27 s.

**The fix.** A replica that is syncing a new term tells the others so at each tick, and they put off their campaigns (`internal/replication/ballot.go`). That notice names no term, and Raft never sees it: requests and votes wait for their syncs as before.
A new leader hands the shard to the preferred replica only after the work that waited for it (`takeover`). And after an fsync of half a second or more, the log gathers records for a thirty-second of that time before the next.

**Tried, and not kept.** The candidate sent the notice for as long as it awaited a vote. One lost request then held up every replica for 4 s, which `TestNewerDiskGivesWayInOtherStories` showed.

**Test.** `TestBugFiveSlowDisksOutlastAFailover`, `TestNewLeaderServesBeforeItHandsOver` and `TestChainOfSyncsDoesNotJustMissEachFrame`, one for each part.

**Cost.** The notice needs cluster version 8. It is one small message from each voter to each other in an election, and one more for each 100 ms of its sync. If a candidate dies in its sync, the next stands up to 0.3 s later.
An fsync of 0.5 s or more delays the next by 16 to 60 ms.

**What is left.** The five syncs are still there, and one on a disk that is out of step with the others may still wait for another. So with every disk just short of the 2 s of a stall there is no margin on the 15 s, and no proof of them.
[`failover_outlasts_on_slow_links`](../cluster/bug-slow-links-stop-shards.md) has another cause, its chain of round trips, and stays open.
