# A redo destroyed later turns by a timer or by mail

`redo_erases_by_mail_or_timer`.

**Who found it.** An independent tester.

**How it showed.** A refused "forget me" was redone, and set a timer or sent mail that erased an account with a later fee. `redo` exited 0.

**The cause.** Only the redo's own turn was checked. Its timers and mail did not say where they came from.

**The fix.** They do now, and one that would erase or end an actor that has had turns between the refusal and the redo is parked: see [the decision](../../decisions/715-the-work-of-a-redo.md).

**Test.** `TestWorkOfARedoDestroysNoLaterTurn`.

**Cost.** About 20 bytes in each timer and piece of mail that comes of a redo, and a comparison with nil in every turn. Such work may need `parked retry`.
