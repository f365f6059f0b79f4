# A full disk did not always free dead items and timers

`full_disk_keeps_dead_items_and_timers`. Fixed.

**Who found it.** A test.

**How it showed.** `TestAFullNodeResumesOnceActorsAreEndedOrErased` failed under the race detector. On Go's own scheduler, its case of items failed 1 run of 73, and that of timers 8 of 73.

**The cause.** A disk with next to no room rewrites a span only if a sixth of it is dead, and it took Pebble's word for that. Pebble counts each deletion as one row of the average size, and small rows lie among the large.
In the three failures that were traced, half of 45 MiB of timers had been deleted, and the estimate was under 8. No compaction fitted either, so nothing ever changed.

**The fix.** If a disk holds turns back and the estimate speaks against a rewrite, it measures: it makes tables of the span's live rows, and only counts their bytes. It does so again only once the estimate has changed.
That also finds rows that were replaced, as by a restore that is resumed, which Pebble does not count at all.
A rewrite also waits up to 5 s for room that a merge has borrowed, where it used to give up and begin anew.

**Test.** `TestFullDiskFreesAFewLargeRowsAmongManySmall`, in which the estimate is always wrong. The two cases are back in the test that found them.

**Cost.** Within its reserve, a node may spend a fifth of one processor on reading spans that have changed.
