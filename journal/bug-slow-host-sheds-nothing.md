# Beside busy peers, a slow node sheds no hosting

`slow_host_sheds_nothing`

**Open.** It costs only speed. It breaks P49.

**How it showed.** The audit's plan `slow-host` confines a node to one processor beside two busy loops, and gives it a minute to shed hosting.
[slow_host_sheds_nothing.sh](../test/bugs/real/slow_host_sheds_nothing.sh) plays it. These are all the runs of [the check](157-the-promises-checked-with-several-faults-at-once.md), with seed 1, on a busy machine.

| Commit | Cores | The first shard was shed after |
| --- | --- | --- |
| `8ebcda1` | 2 | not within the minute |
| `8ebcda1` | 3 | not within the minute |
| `8ebcda1` | 3 | about 45 s; the run was then stopped |
| `8ebcda1` | 5 | about 15 s; a hang-up from the shell later ended a paused node, and with it the run |
| 4401034 | 3 | about 15 s; the plan held |

**Cause.** Not known. A node sheds if for 12 s it has waited twice as long for a processor as the other replicas. With few cores they wait too, so it may not stand out for long enough,
and then the plan asks too much of such a machine. But the one run of 4401034 shed at once on three cores, so it may be a regression. No fix was tried.
