# A loss is not listed again once both ends have forgotten it

`both_ends_forget_a_listed_loss`.

**Who found it.** A test, in 12 of 200 drawn series.

**How it showed.** A loss is listed, made up for and released. The sender is recovered to before that mail, and then the receiver to before the release. The amends are gone, and nothing is listed.

**The cause.** The receiver's row was the last record of the loss.

**The fix.** None. The bug is **open**. The sender could copy the receiver's sum, but that does not say which numbers it stands for, so a receiver that went back only part of the way would count some twice. The rows would have to keep the runs of numbers.

**Test.** `TestBugBothEndsForgetAListedLoss`, which is expected to fail. The drawn series leave out this order of recoveries.

**Cost.** None.
