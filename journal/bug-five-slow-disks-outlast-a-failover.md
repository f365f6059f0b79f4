# With five replicas on slow disks, a failover takes over 15 s

`five_slow_disks_outlast_a_failover`. **Open.**

**Who found it.** One of our testers.

**How it shows.** Five replicas, a light load, and every fsync slow. This is the longest wait after a kill, on real processes, before and after [the fix for one slow disk](bug-slow-disk-outlasts-a-failover.md). The later figures are of one run each.

| A sync takes | Before | After |
| --- | --- | --- |
| 0.7 s | 17 s | 15.4 s |
| 1.0 s | 24 s | 11.3 s |
| 1.4 s | 39 s | 10.3 s |
| 1.7 s | over 70 s, once | 32 s; in another run 16 to 34 s, and one shard of seven over 50 s |

**The cause.** All four survivors used to stand at once, which that fix ended. But the first in line [asks for votes only after its sync](bug-leader-elected-twice-in-one-term.md), and meanwhile the second wins a pre-vote
from the two others. They may split the vote. If the second wins, it hands the shard to the first before it has served, which takes all those syncs again.

**What is left to try.** A replica that has granted a pre-vote could refuse others for that term for a few seconds, and a new leader could keep the shard until it has committed a turn. Neither was tried.
Under virtual time, with even syncs, the bug did not show.

**Test.** `test/bugs/real/five_slow_disks_outlast_a_failover`, an expected failure.
