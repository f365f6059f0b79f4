# A refusal's reason outlived its type's retention

`short_retention_keeps_reasons`, found by an independent tester: the history showed the turn as erased, and a repeat still got the whole reason.

**Cause.** The reason is in the id's receipt too, and the expiry of bodies visited only the history and the list of refusals.

**Fix.** From cluster version 12 it also reads the type's receipts, and redacts and purges each refusal whose turn is in no later era. To go from the era's turns to their receipts would have been cheaper, but would miss those whose turns had gone before the upgrade, or before the type got its retention.
Erasure and retention now take their spans from one list of every kind of row, in `internal/journal/user_data.go`. A test fails for a kind that is not on it.

**Test.** `TestRefusalsReasonExpiresWithItsTurn`.

**Cost.** Once an era, a day by default, the host reads all receipts of such a type in the background, and that era's purge waits for it.
