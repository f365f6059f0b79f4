# The redo of a redo's mail erased later turns

`second_redo_erases_later_turns`.

**Who found it.** An independent tester.

**How it showed.** A redo's mail was refused by a release that was only half mended. Its own redo then erased a deposit that had come after the first refusal.

**The cause.** The refusal's record did not say that its mail came of a redo, so the second redo looked only at the turns after it.

**The fix.** The record keeps its scope's mark. The second redo also asks whether that mail was overtaken, and its own work counts from the first refusal.

**Test.** `TestRedoOfARedosMailDestroysNoLaterTurn`.

**Cost.** A field in such records, in cluster version 14. The first redo's own turns now lie within that time, so mail that comes back to them may be parked.
