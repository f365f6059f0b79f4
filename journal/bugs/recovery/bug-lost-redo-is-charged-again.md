# A redo that a recovery lost was charged again

`lost_redo_is_charged_again`.

**Who found it.** An independent tester.

**How it showed.** The recovery lost the refusal and its redo. The sender redelivered the fee after `mail release`, and 10 of 10 accounts paid twice.

**The cause.** The redo's root and cause were made of `redo:ID`, so the forgotten mail was not known as that of the same client's message.

**The fix.** A redo and a retry have the root and the cause of the first id: [one identity for a refused event](../../decisions/625-one-identity-for-a-refused-event.md). Redone mail keeps its root. A redo no longer counts as news after a release, and its unnamed calls are parked while lost ones are unaccounted for.

**Test.** `TestEventSendsTheSameMailWhicheverWayItIsApplied`.

**Cost.** A redo that the last release made has the old root. If that is lost, only the hold and `calls check` guard its repeat.
