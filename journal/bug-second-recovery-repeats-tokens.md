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

**No node can fix that.** Take a survivor, its disk and its clock, and let it recover and give out a token T. In another world the same disk lay unused while other nodes were recovered so often, or so much later by their clocks,
that they gave out a token above T. Then they were lost. The survivor reads the same bytes and the same time in both worlds, so it gives out T in both. Whatever rule chooses T, the second world exists unless T is the last token of all.

**So the operator can now say it.** `keelhaul recover --tokens-above TOKEN`, like the flag of `restore`, makes the shards that it restarts count 64 more recoveries, as often as it takes to exceed that token.
The remainder, by which receivers of mail know that turns were lost, is as without the flag. The plan's code depends on the token, so a confirmation cannot leave it out.
`TestRecoveryExceedsATokenThatItIsTold` has a survivor whose clock is behind. The request has one more field, which a node of an earlier release refuses. Nothing changes between nodes or on disk.
