# One shard that was down cost a promotion every shard's turns

`one_down_shard_costs_a_promotion_every_turn`

**Who found it.** An independent tester.

**How it showed.** Two of five nodes died, and the rest 30 s later. `promote` gave up those 30 s in all shards, and did not ask.

**The cause.** There is no cut while a shard is down, and it took the newest, however old.

**The fix.** It refuses a cut that is over 10 s later than the schedule, by the newest record, and prints the `--at` that accepts the loss.

**Test.** `TestAPromotionAsksBeforeItGivesUpMoreThanSeconds`.

**Cost.** The turns are still lost if the shard cannot be brought back. Mail from its unshipped turns may have been applied in the others, so their later logs make no cut.
