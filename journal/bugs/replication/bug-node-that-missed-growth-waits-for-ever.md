# A node that was down while the cluster grew waited for ever

`node_that_missed_growth_waits_for_ever`. It needed a record from half of the present roster. Nodes that were admitted in its absence had none, and could get none,
since a disk tells its number only once it is trusted. With every node up, it told the operator to start them.

A member that answers, has no record and was admitted later is now left out of the count: the node needs half of those that could remember it.
That loses no safety, since [its replicas ask their own peers](bug-snapshot-during-a-cut.md) unless the page agrees.

The tests are `TestBugNodeThatMissedGrowthWaitsForEver`, `TestBugNodeThatSleptThroughGrowth` and `TestWhoseSilenceIsARecord`. It costs nothing.
