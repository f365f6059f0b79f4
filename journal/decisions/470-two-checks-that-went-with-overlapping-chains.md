# Two checks that went with overlapping chains

**Problem.** The commit that [let chains overlap](371-overlapping-chains-and-answers-in-parts.md), cc87ce1a, removed a sabotage and a test. Its author did not say why, and nobody else had looked.

| What went | Finding | Verdict |
| --- | --- | --- |
| The sabotage "neither the pace nor the size of a batch cuts it short" | The safeguard, `batch.extend`, is still there. We put the sabotage back, and it **survived**: with overlap its test passes without the safeguard, since the rest of a chain follows in the next batch. But a cluster of version 12 has no overlap, and an overlapping chain needs it to be worth its names. Neither use was guarded. | Restored, with `TestPaceDoesNotCutAChainShort`, which has both uses. The old test stays as it was. |
| The connector's `TestActorThatChangesPartitionIsNotSentAsNew` | It tested `origins`, which chose between `InOrderNew` and the default order for each record. The connector now always uses the default, which was the safe choice of the two, and the client no longer tells them apart. | Gone with its code. The danger was a repeat between two new messages. `TestDefaultOrderHoldsThroughFailoversAndLateCopies` draws those, and five sabotages depend on it. |
