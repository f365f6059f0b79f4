# After a recovery, tokens go by the date

## The problem

A token was a shard's count of recoveries times 2^32, plus the date. If the survivors had missed a recovery, their tokens could fall below that one's:
always in shards that were not restarted this time, and in the others if two recoveries were missed. [An earlier `--tokens-above`](../bugs/recovery/bug-recover-tokens-above.md)
raised only the restarted shards, and used up a later restore's margin.

## Options

| Layout | For | Against |
| --- | --- | --- |
| Restart every shard, to raise its count | No new mechanism | [Tried before](../bugs/recovery/bug-second-recovery-repeats-tokens.md): sound shards kept uncommitted entries, and forgot a split. |
| Keep the count as the high part, and set it to the hours since 2000 | Watches go on reading the count from a token | The count has 21 bits, so hours are the finest unit. A restore adds 64, and would put the cluster 64 hours ahead of the clock, during which the date orders nothing. |
| 2^52 + seconds since 2000 × 2^20, as a floor in the table | Ordered to the second, for every shard | A token no longer shows its count. |

We chose the third. A floor is the later of the date's and the last floor plus one second's worth, or for a restore the backup's highest token plus 64 seconds' worth.
The date stops counting in 2102, below 2^53 whatever a clock says. A shard that keeps its leader fences again when the floor rises.

A watch needed the count only when its last turn had expired. It now asks whether the token is above the latest floor, and otherwise gives 410.

## What went wrong on the way

Our first limit applied to the highest known token, whoever named it. An operator who named the highest allowed one would have made the next floor exceed that limit,
and every later recovery would have been refused. The operator's token now has a lower limit than the floor, with room for a million recoveries between them.

## What is left

`unknown_recovery_outranks_tokens`: a clock that is behind the unknown recovery, or an unknown recovery that had `--tokens-above`. Only the operator can then name the token.
A restore used to be above 63 later recoveries by its count alone. It is now above them by the date, so it too needs a right clock or the flag.
