# `archive prune` deleted the cut that had been sealed

`prune_deletes_the_sealed_cut`

**Who found it.** An independent tester.

**How it showed.** A pruning ran just after `promote --at` an old cut. The standby had given up its rows, and never opened.

**The cause.** The pruning went by `--keep` alone.

**The fix.** It keeps a sealed cut for good. For the moment before the seal, a promotion writes a pin and then reads the pruning's note, and a pruning writes its note and then reads the pins.

**Test.** `TestAPruningLeavesTheCutOfAPromotion`.

**Cost.** A sealed archive keeps that cut until its place is deleted. The `prune` of an earlier release heeds neither.
