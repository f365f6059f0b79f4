# `promote --at` deleted sound rows for a damaged base

`promote_at_gives_up_rows_for_a_bad_base`

**Who found it.** An independent tester.

**How it showed.** One bit of a base flipped. The promotion sealed an earlier cut, every shard deleted its rows, and one could not load. Neither `promote` nor `restore` then worked.

**The cause.** Nothing read the base before the seal, or before the rows were deleted.

**The fix.** [Check, then seal, then delete](../../decisions/621-check-then-seal-then-delete.md). A shard also reads any other base before it gives up its rows for that.

**Test.** `TestNoCutIsSealedThatAShardCannotReach`, `TestAStandbyKeepsItsRowsUntilItHasReadTheNextBase`, and `TestAPromotionOpensOrHasChangedNothing` in the simulator.

**Cost.** A base that replaces rows is read twice.
