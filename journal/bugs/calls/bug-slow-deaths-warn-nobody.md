# A message that killed slowly took node after node

`slow_deaths_warn_nobody`

**How it showed.** On starved cores `TestRealFatalMessageUnderLoadGets500AndLeavesNoChild/overflow/5` failed with "after 4 deaths". In one run a single message killed four of five replicas, where the documents allow three.

**Cause.** Peers were warned only by a node that had died and started again. With a sliver of a core, a stack took about a minute to overflow. The turn overran after 2 s, the node lost its shards soon after,
and the retry, or the next such message, began to kill a host that knew nothing. Four nodes were doomed before the first had died.

**Fix.** A node tells the peers that share its shards which of its calls have overrun, and again when one returns. Such a call runs in their sandboxes, and so does all of a handler that has such calls on two nodes.
That lasts for 3 minutes from the last report of it, is not saved, and convicts nobody. A node that starts after a death hears of it in the answer to its warning.

**Tests.** `TestBugSlowDeathsWarnNobody` and `TestACallIsASuspectElsewhereWhileItHangs`. The real test is unchanged. With about eight copies of it on two busy cores, it failed in 6 of 19 runs before the fix, and in none of 44 after it.

**Cost.** A field in the warning, under cluster version 4. A handler that hangs on two nodes is slower on their peers for 3 minutes, and if it waits for something that only a node starts, it fails there for that long.

**What is left.** Unlike the warning after a death, this one does not hold back the node's vote. A node that is frozen or cut off before its turn overruns tells nobody [until it is back](bug-cut-loses-news-of-a-hang.md).

**Attacked** by someone else, in virtual time. That news was lost for good, which is fixed. A sound handler lost nothing: on five nodes it took 30 s for each call during 10 s,
and all 200 messages were applied once, by their retries, with no death. A client cannot make a node send over ten reports a second, of 64 calls each.
A receiver works out its suspects afresh for each report, under the lock that suspects' calls take. That took 3.9 ms with full reports from 300 nodes, so a burst of hangs on all of them would cost seconds. We did not run such a cluster.
