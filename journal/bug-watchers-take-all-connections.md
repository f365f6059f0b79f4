# Under a low limit on open files, watchers take all connections

`watchers_take_all_connections`

**Open.** It gives no wrong answer. It breaks P61: a watcher too many is to get 429, while sends go on.

**How it showed.** In [the check of 8ebcda1](157-the-promises-checked-with-several-faults-at-once.md), `bin/audit -seed 1 watchers` ran with `ulimit -n` at 20,000, where the runbook asks for 65,536.
The plan seats 8,192 watchers. With 7,902 connections open the node logged "turned away a client" and hung up, and the plan could not finish.

**Cause.** Watchers may have half of the connections, so that they keep no send out. But that half is worked out from `--memory` alone (`Memory.watchers`),
while the connections are also capped by the limit on open files (`Config.maxConnections`). Where that cap is the lower one, watchers can have them all.

**Test.** `TestBugWatchersTakeAllConnections`, on real nodes with 1,024 files: the node hangs up after 180 watchers.

**Tried.** With the watchers also capped at half of `maxConnections`, that test passes. No other test was run with it. A real fix must keep the 1,024 watchers that a small `--memory` is promised.
