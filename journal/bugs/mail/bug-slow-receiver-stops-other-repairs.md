# One slow receiver stopped the repair of other shards

`slow_receiver_stops_other_repairs`.

**Who found it.** A review of the code, and then a test. We have not shown it on real processes.

**How it showed.** A node led nine shards, and was copying eight to a very slow disk. The ninth, for a sound node, waited behind all of those.

**The cause.** A node had four places for sending snapshots, and one pool of memory. One receiver could hold them all, [for as long as it said that it was at work](../replication/bug-slow-disk-gets-its-snapshot-again.md).

**The fix.** One receiver gets at most a third of either, as with answers to fetches. There are six places. So two that are slow hold up nobody else.

**Test.** `TestBugSlowReceiverStopsOtherRepairs`.

**Cost.** One node sends another two snapshots at once, and not four. A node that is rebuilt from two or more still receives four. Three rows that are larger than the pool may be on their way at once, and not one.
