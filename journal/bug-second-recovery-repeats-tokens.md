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
`TestBugUnknownRecoveryOutranksTokens` shows the first. Only the operator can know then. A `--tokens-above` for `recover`, like that of `restore`, would let them say so, and has not been built.
