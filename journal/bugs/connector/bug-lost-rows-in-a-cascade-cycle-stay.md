# Lost rows in a cycle of cascades stay

`lost_rows_in_a_cascade_cycle_stay`.

**Who found it.** An independent tester, in the fix of [an ended parent's cascade](bug-ended-parent-takes-a-live-childs-row.md).

**How it showed.** A restore lost two actors whose rows referred to each other with `ON DELETE CASCADE`. After the refill both rows stayed, and the sink was never ready.

**The cause.** The trigger let a cascade take a row only if its deletion waited in `_refused`. A stale row has no such entry, so each protected the other.

**The fix.** It also lets a row with the position 0 go, if no state of its actor waits and all parts of its own sink have finished their copy. Before that the row may be a live actor's.

**Test.** `TestLostRowsThatReferToEachOtherGoAfterARefill`. `TestCascadeTakesNoStaleRowBeforeItsCopyIsOver` holds the other side.

**Cost.** None.
