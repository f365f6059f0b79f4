# Rows piled up while compactions were put off, and a full disk never freed them

`rows_pile_up_while_compactions_are_put_off`. Fixed.

**Who found it.** A test.

**How it showed.** `TestAFullNodeResumesOnceActorsAreEndedOrErased` once said "only 675 of 1375 could be given up", on Go's own scheduler. Its log had a compaction that did not fit, some seconds before the disk reached its reserve.
With compactions put off by force at about that moment, 1 run of 6 failed, and that node stayed at 0.6 MiB to spare.

**The cause.** While compactions are put off, every flush adds to level 0, and a rewrite needs room for all of that level. A span was [flattened](bug-rewrite-runs-out-of-room.md) only within the reserve.
In the forced run it by then needed 16 MB and had 15.6, so it was never flattened. The later rewrite used up the last room before it freed enough.

**The fix.** While compactions are put off, a disk that is still outside its reserve flattens as soon as level 0 comes to a quarter of what is free.

**Test.** `TestBugRowsPileUpWhileCompactionsArePutOff`. The forced case, begun a second earlier, then passed 20 runs of 20.

**Cost.** Such a disk rewrites what Pebble holds sooner, and more often, with the same rests.
