# A redo that erased its actor destroyed the later turns

`redone_erasure_destroys_later_messages`.

**Who found it.** An independent tester.

**How it showed.** A bad release refused `forget-me`, applied a later fee, and refused another. The redo erased both fees and their bodies, beyond repair.

**The cause.** The host took a redo like any other turn, whatever its output and however many turns had followed the refusal.

**The fix.** A redo whose output erases or ends the actor gets 409 if the actor has had a later turn, until the operator lists it in `--anyway`. The redos of earlier refusals do not count, since they came first for their senders.

**Test.** `TestRedoKeepsItsConditionAndDestroysNoLaterTurn`.

**Cost.** Such a redo needs a second run. A host of the last release still makes no check.
