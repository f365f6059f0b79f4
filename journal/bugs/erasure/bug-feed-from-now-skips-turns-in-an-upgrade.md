# A feed from now skipped turns until the cluster was at version 12

`feed_from_now_skips_turns_in_an_upgrade`. Fixed for upgraded nodes.

**Who found it.** An independent tester.

**How it showed.** With one node paused in a cluster of version 11, a reader got 200, and never got 9 of 60 turns that were sent half a second after its request.

**The cause.** Below version 12 the gateway did not ask [where a shard had been](bug-feed-from-now-skips-turns.md), and took that for "nothing was fed since".

**The fix.** It always asks. Upgraded hosts keep their marks at any version, and the question stores nothing. A host of the last release skips the question's only field, and answers with its bounds.
That shows that it cannot look back, so the reader gets 503 if its start has taken over 0.4 s. To refuse after 50 ms, where the looking back begins, would have failed readers of a sound but busy cluster.

**Test.** `TestReaderFromNowSkipsNoTurnDuringAnUpgrade` and `TestOnlyAHostThatCannotLookBackRefusesALateStart`.

**Cost.** While a host of the last release remains, a reader from now fails if the shards take over 0.4 s to answer.

**What is left.** On such a host a reader may begin up to 0.4 s late. One that asks a node of the last release begins when each shard answers.

**The end.** A host of that release can no longer run beside this one, so the allowance of 0.4 s, the late start
(`feed_from_now_starts_late_on_an_old_host`) and their tests are gone.
