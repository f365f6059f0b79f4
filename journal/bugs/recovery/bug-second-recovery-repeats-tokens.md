# A second forced recovery gave out the tokens of the first

`second_recovery_repeats_tokens`. What its fix leaves is **open**, as `unknown_recovery_outranks_tokens`.

**Who found it.** One of our testers.

**How it showed.** Of three nodes, n3 was recovered alone and took payments. Its disk was lost, and n1 was recovered from its own, which had missed all that. Every actor got the token from n1 that it had had from n3.

**The cause.** Tokens begin at a shard's count of recoveries times 2^32, and both recoveries counted as the first.

**The fix.** No survivor can know of the lost recovery, so only the date can order the two. In a shard that has been recovered or restored, a fence's token is now also at least that beginning plus the seconds since the year 2000.
A token is still always above the shard's last, so a wrong clock spoils nothing that held before.

**Test.** `TestBugSecondRecoveryRepeatsTokens`.

**Cost.** After a recovery or a restore, tokens rise by more than one at a failover. No format changes.

**What is left.** The new tokens are not above the lost ones if the survivor's clock is behind the time of their last fence, or if the disk missed two recoveries or more, since the count outweighs the date.
`TestBugUnknownRecoveryOutranksTokens` shows the first.
Nor are they in a shard that the missed recovery restarted, and that still has a majority among these survivors. It goes on with its old tokens, whatever the date: `TestBugUnknownRecoveryOutranksAShardThatGoesOn`.
Restarting every shard at each recovery would put those under the date too. We built that for each recovery that restarts the directory. The second test then passed, and the first still failed.
But three tests of ordinary recoveries failed: a shard with a majority was restarted from one replica, kept 60 entries that nobody knew to be committed, and forgot a split that was in its log. Its mail and watches would be in doubt too. It was not kept.

**No node can fix all of that.** Take a survivor, its disk and its clock, and let it recover and give out a token T. In another world the same disk lay unused while other nodes were recovered so often, or so much later by their clocks,
that they gave out a token above T. Then they were lost. The survivor reads the same bytes and the same time in both worlds, so it gives out T in both. Whatever rule chooses T, the second world exists unless T is the last token of all.

**What was tried.** A flag let the operator name a token to exceed. It caused two wrong answers, and [was taken out again](bug-recover-tokens-above.md).

**Later.** Since then, [tokens go by the date](../../decisions/195-tokens-by-the-date.md) in every shard, and `recover` has `--tokens-above`.
