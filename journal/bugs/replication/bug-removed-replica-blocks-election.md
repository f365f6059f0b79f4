# No leader was elected just after a replica's removal

`removed_replica_blocks_election`

**How it showed.** A busy shard removed one voter of four, and its leader died having told only that one of the commit.
Three replicas were up and connected, and there was no leader until the dead node returned.

**Cause.** The two that stayed still counted four voters, and needed the removed one's vote. Its log was the longest, so it
refused; and being removed, it never stood itself. In Raft only a leader spreads the commit index, and there was none.

**Fix.** A pre-vote and its answer name the sender's last committed change of membership, by index and term. A leaderless replica that
has that entry commits up to it, and so counts the right voters. It does so only once it has reached the sender's term. Otherwise a
deposed leader that lacks the entry could be told that its log matches. See `internal/replication/decided.go`.

We did not let the removed replica stand for election. That would mend this case alone, and not a voter that
has missed a promotion which a learner knows of.

**Test.** `TestBugRemovedReplicaBlocksElection` in `internal/replication`. Since [a later fix](bug-old-disk-during-a-change.md), a replica that is being removed is sent nothing beyond its removal,
so that test now passes without this fix too. `TestLeaderDiesWhenOnlyTheNewcomerKnowsOfItsPromotion` has the case that still needs it, and `make sabotage` uses that.

**Cost.** A new field of about ten bytes on pre-votes and their answers. Nothing while a group has a leader.

**Attacked.** An independent reviewer read it for a follower, a candidate and a learner, a peer with a later term, a truncated log and an old disk, and found nothing. The heartbeat keeps the term, and so the vote. No new test was written.
