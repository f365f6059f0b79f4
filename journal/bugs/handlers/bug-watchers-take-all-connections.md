# Under a low limit on open files, watchers took all connections

`watchers_take_all_connections`. It gave no wrong answer. It broke P61: a watcher too many is to get 429, while sends go on.

**How it showed.** In [the check of 8ebcda1](../../decisions/157-the-promises-checked-with-several-faults-at-once.md), `bin/audit -seed 1 watchers` ran with `ulimit -n` at 20,000, where the runbook asks for 65,536.
The plan seats 8,192 watchers. With 7,902 connections open the node logged "turned away a client" and hung up, and the plan could not finish.

**Cause.** Watchers may have half of the connections, so that they keep no send out. But that half was worked out from `--memory` alone,
while the connections are also capped by the limit on open files. Where that cap was the lower one, watchers could have them all.

**Fix.** They may also have only half of the clients' file descriptors (`Config.maxWatchers`). A small `--memory` keeps its 1,024, given 8,192 files.

**Test.** `TestBugWatchersTakeAllConnections`, on real nodes with 1,024 files.

**The first case again.** The node seats 4,214, says 429 to the rest, and takes the send. The plan finishes, but still fails with 20,000 files,
since it wants 8,192 seats and the API has only 8,428 connections in all. We left the plan, which needs the runbook's limit, and had no machine with that.
With its figure set to 4,214 for one run, the whole plan held.

**Cost.** Fewer watchers where files are short: 4,214 with 20,000, where 7,902 got in. With 65,536 the most is 18,444, which shows above a `--memory` of 9 GiB.

**Read** by someone else, who found no fault. Where memory is the lower cap, its least number of connections is still above the 1,024 watchers.
