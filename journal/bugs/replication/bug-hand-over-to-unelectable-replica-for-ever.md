# A shard was handed for ever to a replica that could not be elected

`hand_over_to_unelectable_replica_for_ever`.

**Who found it.** One of our testers.

**How it showed.** With five replicas, the preferred one reached only the present host. The shard lost its host for 1.2 s of every 2.5 s, and a call that took 2 s was begun 24 times in 45 s and never ended.

**The cause.** The leader asked only whether its heir kept up. The heir deposed it, and got two votes of five. The leader was elected again, and remembered nothing.

**The fix.** A replica remembers each hand-over until it sees that heir lead. Until then it puts the heir off: for 5 s, and twice as long after each further try, up to 16 minutes. A leader that must resign tries such an heir last.
A pre-vote by the heir would not do, since loyal followers refuse all of those.

**Test.** `TestBugHandOverToUnelectableReplicaForEver`. On real processes the call ended after 2.1 s.

**Cost.** Each try still interrupts the shard, ever more seldom. After the heal, the shard may stay off its preferred node for about as long again as the fault lasted, and 16 minutes at most.
