# An erasure cascades to a live actor's refused row

`erasure_cascades_to_a_live_refused_row`.

**Who found it.** An independent tester, in the fix of [lost rows in a cycle of cascades](../connector/bug-lost-rows-in-a-cascade-cycle-stay.md).

**How it showed.** A refill kept the row of a live child whose state was refused. Its parent was then erased, and the parent's next state was refused too. `ON DELETE CASCADE` took the child's row, and the user's rows that referred to it.

**The cause.** The trigger takes a row with the position 0 and no entry in `_refused` for a lost actor's. A page deletes its actors' entries, and puts them back type by type. It deleted the parent's erased row before the child's entry was back.

**The fix.** A page deletes erased rows only after it has written or set aside the actors of all types.

**Test.** `TestErasureTakesNoStaleRowOfALiveChildWhoseStateIsRefused`.

**Cost.** A change in the same page that the erased row stands in the way of waits for the next retry, about 5 s later.
