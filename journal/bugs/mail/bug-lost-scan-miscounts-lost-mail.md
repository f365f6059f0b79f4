# Lost mail was miscounted after a recovery had lost an earlier scan

`lost_scan_miscounts_lost_mail`.

**Who found it.** A test, once it drew several recoveries of one sender, with skips between.

**How it showed.** A sender was recovered twice, and then its receiver. An operator who made up for the list ended with six of seven fees, or with eight.

**The cause.** A scan worked out from two numbers how many pieces the sender had forgotten. Those can span series whose recoveries are lost, and include dropped and skipped repeats.

**The fix.** The scan notes the pieces that the receiver's history shows, and leaves out those that were skipped.

**Test.** `TestBooksBalanceThroughDrawnSkipsRestoresAndUpgrades`.

**Cost.** A row for each forgotten piece. Mail that cannot be traced is still counted by its numbers.
