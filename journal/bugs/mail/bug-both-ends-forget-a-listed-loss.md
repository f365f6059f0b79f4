# A loss was not listed again once both ends had forgotten it

`both_ends_forget_a_listed_loss`.

**Who found it.** A test, in 12 of 200 drawn series.

**How it showed.** A loss was listed, made up for and released. The sender was recovered to before that mail, and then the receiver to before the release. The amends were gone, and nothing was listed.

**The cause.** The receiver's row was the last record of the loss.

**The fix.** That row now says among which numbers each loss lies. A recovered sender copies those that it has forgotten, and a recovered receiver counts the copies that lie among the numbers that it lacks.
A copy of the sum alone would not do: a receiver that went back only part of the way would count some twice.

A gap that the receiver had gone past before cluster version 12 left a count and no numbers.

**Test.** `TestBugBothEndsForgetAListedLoss`. `TestBooksBalanceThroughDrawnSkipsRestoresAndUpgrades` now draws this order of recoveries too: 12 of 200 series failed without the fix, and none of 1,000 with it.

**Cost.** New fields and a new row in cluster version 12: some tens of bytes for each loss, which are kept for good.

**Fixed later.** `both_ends_forget_a_loss_from_before_the_upgrade`: a sender copies such a loss too, and it is listed with an unknown count. See [journal 320](../../decisions/320-mail-waits-for-a-release.md) and `TestLossWithoutNumbersIsListedAgainAsUnknown`.
