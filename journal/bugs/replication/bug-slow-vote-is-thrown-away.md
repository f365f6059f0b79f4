# Elections threw away the one vote that they needed, again and again

`slow_vote_is_thrown_away`.

**Who found it.** A test: the simulator, on seeds 9000176 and 9000379 of 79a1140c.

**How it showed.** One node was dead, and another's syncs took 1.2 to 1.4 s. A shard had no leader for 40 s, so a repair missed its time and fees took 53 s.

**The cause.** Every quorum needed the slow node, which was also installing snapshots for the repair. Its vote took 5 to 13 s to reach the disk. A voter says that it is syncing, so that the others wait, but it fell silent after 4 s.
The candidate then began again, and ignored the vote when it came. The pre-votes that had piled up behind the sync left together, so two replicas stood at once and split the next vote too.

**The fix.** A voter goes on saying so, for up to 16 s, if gossip shows that the others are too few to elect a leader (`tellBallot`). If they are enough, it falls silent after 4 s as before.

**Test.** `TestBallotWaitsForASlowVoteThatEveryQuorumNeeds`. Without the fix it has no leader after a minute. With it there is one election.

**Cost.** A node that is alive and unwilling to lead is not counted, though it could vote. Beside such a one, a slow voter can hold a repeated election up for 12 s more. The notice and what it asks for are unchanged, so it needs no new version.
