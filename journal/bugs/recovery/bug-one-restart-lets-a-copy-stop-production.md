# One node's restart let a copy stop production

`one_restart_lets_a_copy_stop_production`.

**Who found it.** An independent tester, on real processes.

**How it showed.** A copy took the archive while production could not reach it, and production's directory leader was restarted meanwhile. When the archive was back, all of production stopped as an old copy.

**The cause.** A node learnt that its cluster had run on only from the news of a record, and an outage has none.

**The fix.** Nodes ask their peers for that, with the lease, and the recorder asks before it stops the cluster. So it also outlasts a rolling restart.

**Test.** `TestAClusterThatRanOnOutlivesACopyThatTookItsArchive`.

**Cost.** While records are rare, each node of an archived cluster asks five peers every 5 s, and every second until the first cut.
