# A retention that was taken back at once still took a quiet shard's history

`retention_taken_back_drops_history`, found by an independent tester. `set retention 14s`, mended to `14d` within a second, cost each shard that had an entry meanwhile and then none for 14 s
all its history, its feed and its `ForgetID` ids. Repeated fees were charged again.

**Cause.** A shard takes up a retention with its next entry. That entry counted the whole quiet time in eras of the mistaken length, and so expired them all.

**Fix.** A spell begins in the era of the shard's last entry. Nothing says when in the quiet time the retention was changed, so that time ends no era.
Waking the shard at each change would not do, since its host may hear of it late. A refusal is listed in that era too, and no ended actor's ids go while a change is pending.

**Test.** `TestAMistakenRetentionThatIsTakenBackCostsAQuietShardNothing`.

**Cost.** One era lasts longer by the quiet time before a change. A busy shard still loses an era for each seventh of the mistaken retention for which it is in force.
