# `redo` blamed a handler that had not run

`redo_blames_a_handler_that_never_ran`.

**Who found it.** An independent tester.

**How it showed.** While a host had no worker, a redo got 500, and the command gave that actor's other turns up.

**The cause.** Only a send got 503 for that.

**The fix.** An operator's order gets it too, which the command repeats.

**Test.** `TestRedoThatFindsNoWorkerIsToBeRepeated`.

**Cost.** None.
