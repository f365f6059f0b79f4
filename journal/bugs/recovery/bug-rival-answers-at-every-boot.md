# A rival of one node answered for a moment at every boot

`rival_answers_at_every_boot`. It broke P9, P13 and P41.

**Who found it.** One of our testers.

**How it showed.** A machine that had been recovered alone booted beside the cluster that was recovered in its place. Each time it acknowledged 6 to 12 sends and gave stale reads before it said "two histories".
Before [it counted as a rival](bug-twice-recovered-node-takes-the-cluster-back.md) it did so only at its first boot.

**The cause.** A node that is a quorum by itself had its lease at once, and looked for rivals afterwards.

**The fix.** If its table has been recovered, it first gives gossip 1.5 s, and asks the nodes that this shows (`lookOut`).

**Test.** `TestBugRivalAnswersAtEveryBoot`.

**Cost.** A cluster of one that has ever been recovered serves 1.5 s later after a start. Others do not wait. No format changes.

**Limits.** A node that gossip does not join to the others in that time is as behind a cut. A rival of several nodes that boot together is not held back. That is **open**, as a case of `abandoned_recovery_takes_the_cluster_back`: `TestBugRivalPairAnswersAtBoot` is expected to fail.
