# A full disk does not always free dead items and timers

`full_disk_keeps_dead_items_and_timers`. Open.

**Who found it.** A test.

**How it showed.** `TestAFullNodeResumesOnceActorsAreEndedOrErased` failed under the race detector. On Go's own scheduler, its case of items failed 1 run of 73, and that of timers 8 of 73.

**The cause.** Not traced. In the one log that was read, the last 3 MiB went while a compaction that did not fit was put off.

**The fix.** None has been tried. It is what the fix of `ended_states_give_room_back_late` leaves.

**Test.** `TestBugFullDiskKeepsDeadItemsAndTimers` has those two cases, unchanged, as an expected failure.

**Cost.** None.
