# An ended parent takes a live child's row

`ended_parent_takes_a_live_childs_row`.

**Who found it.** An independent tester, by reading.

**How it showed.** A sink's rows referred to each other with `ON DELETE CASCADE`. A parent was erased, its live child's row went too, and `/readyz` said nothing.

**The cause.** The sink does not notice which of its rows a cascade deletes.

**The fix.** A sink's table that has a foreign key with `ON DELETE CASCADE` gets a trigger. In a sink's session it forbids a cascade to delete a row, unless that actor's own deletion waits too. So the parent's deletion waits in `_refused`, as it does without a cascade. Every transaction that changes rows ends by looking for a table that lacks the trigger, and is undone if there is one.

A query for the children before each deletion would have missed a cascade through a table of the user's. To refuse all such keys would have stopped sinks whose children always end first.

**Test.** `TestEndedParentTakesNoLiveChildsRow` and `TestRowsThatReferToEachOtherGoOnceAllHaveEnded`.

**Cost.** A round trip for each page, and one each second. An erased parent keeps its row while a live child refers to it, which `/readyz` and `_erased` say. A sink that needs the trigger and may not add it stops. A table in another schema is guarded only once its own sink has run.
