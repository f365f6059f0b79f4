# One id in `redo --except` left out the events of ten actors

`redo_except_leaves_out_other_actors`.

**Who found it.** An independent tester.

**How it showed.** Ten accounts had refused `invoice-1`. One was listed, and nine lacked their invoice, with exit 0.

**The cause.** An id is unique only for its actor, and the list matched it for all.

**The fix.** A line that names turns of several actors is refused, and the error asks for `TYPE/KEY@POSITION`.

**Test.** `TestRedoGoesByEachTurnsAnswerAndTheOperatorsLists`.

**Cost.** None.
