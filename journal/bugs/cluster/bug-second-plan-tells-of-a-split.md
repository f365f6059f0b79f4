# A second plan said that a shard loses all since a split, where it lost nothing

`second_plan_tells_of_a_split`. It broke P40, by naming a loss that there was not.

**Who found it.** One of our testers.

**How it showed.** A first plan cut a shard in parts round a bad block. The disk then failed further, so the parts waited. The second plan said of each that it keeps "NOTHING since it was split".

**The cause.** A plan took any log with another shard's number for one that had missed a split. A part has a new number, and no log of its own until it starts.

**The fix.** If the earlier plan chose the same shard's log, and its keeper still runs and has not started from it, the new plan says that instead, and that the earlier losses stand.
If the keeper is gone, the part may have taken turns, and the warning stays.

**Test.** `TestBugSecondPlanTellsOfASplit`.

**Cost.** A plan has one more field, `replanned`. If the first plan did tell of a missed split, the second only refers to it.
