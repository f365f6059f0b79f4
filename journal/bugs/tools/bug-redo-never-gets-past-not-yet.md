# `redo` never got past an event that was too early

`redo_never_gets_past_not_yet`.

**Who found it.** An independent tester.

**How it showed.** `paid` and then `open` were refused. Each run stopped at `paid`, which answered `NotYet`, and never tried `open`.

**The cause.** The command treated `not_yet` as a failed handler, after which it keeps the order.

**The fix.** It goes on, and tries the early ones again for as long as a pass applies any.

**Test.** `TestRedoGoesByEachTurnsAnswerAndTheOperatorsLists`.

**Cost.** A chain of events in reverse order takes a pass for each.
