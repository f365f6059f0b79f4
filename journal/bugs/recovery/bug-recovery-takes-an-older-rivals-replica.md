# A recovery restarted a shard from an abandoned history

`recovery_takes_an_older_rivals_replica`. It broke P40 and P41.

**Who found it.** One of our testers, by reading. A test then showed it.

**How it showed.** Two sides were recovered apart, and only the one that was abandoned had restarted the shard. One of its nodes ran, and was vouched for, when the other side was recovered again.
The plan readmitted that node, and overwrote the survivor's replica with its own.

**The cause.** A survey noticed a [rival](bug-recovered-on-both-sides.md) only when it pulled a newer table. Logs of different epochs are not compared, and the later epoch wins.

**The fix.** The survey also fetches a recovered table that is not newer, and makes no plan until a rival is stopped (`checkOlderTable`).

**Test.** `TestBugRecoveryTakesAnOlderRivalsReplica`.

**Cost.** In a cluster that was recovered before, a plan fetches the whole table of each node that is behind or has no seat. No format changes.
