# `redo` repeated a dead letter that was put back before the upgrade

`redo_repeats_a_letter_put_back_before_the_upgrade`.

**Who found it.** An independent tester.

**How it showed.** A refused fee's letter came back under 0.1.0 with a new id. After the upgrade `redo` made 900 into 1,800.

**The cause.** That connector did not name the first id, so no receipt links the two.

**The fix.** The command fails a refusal from before version 14 if a later turn of its actor has the same message, but for a value of which its id is made. The operator lists it in `--except` or `--anyway`. In the host each redo would have read all its actor's later turns. Nothing shows a letter whose body was mended too.

**Test.** `TestRedoHoldsAnOldRefusalThatMayHaveComeBack`.

**Cost.** A second search of the history, if there are such refusals. Old events that are merely alike need `--anyway`.
