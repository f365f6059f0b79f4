# A recovery that was abandoned still takes a node that starts alone

`abandoned_recovery_takes_a_lone_node`. It is open, and breaks P41.

**Who found it.** We did, in attacking [the fix for the wider bug](bug-abandoned-recovery-takes-the-cluster-back.md).

**How it shows.** The nodes that a recovery gave up have gone on and grown. While they are down the recovery's survivor boots, and then one of their newer nodes.
That sets its disk aside, joins the survivor, and reads 1 cent of 2. And nodes that have gone on without growing stop as removed when any node of the recovery boots. They delete nothing.

**The cause.** Such a node sees what one sees whose admission the survivors of a wanted recovery had missed. Nothing records which of the two the operator meant.

**The attempt.** We built the rule that a table which has outgrown a recovery never yields to it. The test then passed. But where the recovery was wanted, the node that it had missed never joined it,
and those that it had given up never saved their removal, so they could serve again whenever the cluster was out of reach. That harms an operator who did as the documents say, to help one who did not. It was not kept.

Nodes that have not grown could ignore a recovery that has no quorum. That was not built: a pair that was rightly given up would then acknowledge turns, which are lost, while the cluster is down. A stop is the lesser harm.

**Tests.** `TestBugAbandonedRecoveryTakesALoneNode` and `TestBugAbandonedRecoveryStopsAPair` are expected to fail. So is `TestBugRivalPairAnswersAtBoot`, in which the recovery's own nodes [answer for a moment](bug-rival-answers-at-every-boot.md).
