# The last broad checks of version 12

All ran on one machine with 32 busy cores.

| Check | Commit | Result |
| --- | --- | --- |
| 3,020 fresh seeds of the simulator | ed509e7e | No check failed. Seeds 40249 and 9000605 passed the 3 GiB of a run that has no collector, and so have no verdict. They were not traced. |
| 286 scripts of independent testers' finds | 332070e2 | 272 held. See below. |
| An independent tester's record, under kills, pauses, cuts, power cuts and bad disks | dfefa358 | 247,724 turns, with none lost or doubled. It reaches 162 of 314 promises, most in part. |

**The other 14 scripts.** Two show open bugs, and one never ended. Six held once they had an upgrade step, and two when run again, with no known cause for their first failure to set up.
Two cannot set up one case, since the balancer no longer moves a shard to an older release. One gave up before the purge that it waits for, and holds if it waits.

**What the record did show.** Chains of timers out of order, and waits of over 15 s in a split, after a reboot with a replica down, and after a kill beside a slow disk. Those are known issues.
Four requests got an error: two handlers ran for over 2 s, a node was opening its folder, and a feed could not begin from `now` while a shard had no host.
It has nothing of the connector, the Python and TypeScript clients, changes of type, upgrades or forced recoveries.

**Fixes that were undone.** A page's [recheck of its actors](../bugs/erasure/bug-changed-index-keeps-old-values.md), and [a name for an omitted enum](../bugs/values/bug-renumbered-enum-changes-a-clients-message.md). Each broke plainer use than it mended.
