# The loss of one disk of three ended a shard, and `recover` saw nothing

`dropped_voter_cannot_be_recovered`

**How it showed.** A shard's leader reported a removal, and was lost before its followers knew of the commit. They counted four voters, of which one
was dead and one deleted. `recover` said that there was nothing to recover.

**Cause.** The removed replica was deleted on the leader's word alone. And `recover` judged a majority by the table's voters, while replicas go by their own.

**Fix.** The removed replica [stays until all the voters know](bug-returning-node-deletes-last-copy.md), and [tells them](../replication/bug-removed-replica-blocks-election.md) if the leader cannot.
So this shard needs no operator now.

A group can still be stuck behind a table that shows a majority: say it is down to two voters in a repair, and only the lost one knew that a third had been promoted.
So `recover` also asks whether the survivors have a majority of the newest descriptor that one of them holds (`Shard.canElect`). `status` still goes by the table.

**Tests.** `TestBugDroppedVoterCannotBeRecovered`, `TestSalvageJudgesAGroupByItsOwnReplicas`.

**Cost.** None beyond that of the two fixes above.
