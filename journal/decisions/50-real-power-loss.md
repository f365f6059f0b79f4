# Real loss of power

**Problem.** SIGKILL leaves the page cache alone, so no test on one machine can tell a synced write from an unsynced one.
The simulator's disks forget, but they are our own model of forgetting.

**What we did.** Twelve one-core virtual machines, one node each, with disks that drop all unsynced writes when their power
is cut. `keelhaul chaos record` ran for 200 s beside `keelhaul bench` at 1,000 events a second. Five times one machine lost
power, and five times all twelve did; each was started again 2 to 8 s later.

| Checked | Wrong |
| --- | --- |
| 83,745 messages, 109,017 answers, 19,941 reads | 0 |
| 22,380 fees followed to their accounts, 13,990 timers | 0 |
| 197,000 benchmark events, and the totals of 17,133 actors | 0 |

The checker was not told of the faults, so it excused no wait. The longest was 6.1 s, of which the power was off for 3.

**Could it have failed?** We repeated one cut of all twelve with a build that skips its syncs. The run failed, though not as we
had expected. No answer was wrong, because none came: the node that we asked was waiting to be admitted anew, and the
directory had no leader. That is what nodes do which find that their disks are behind what their peers have seen.

**What it does not show.** These disks never tear a 4 KiB block, and do not lie about a flush.
