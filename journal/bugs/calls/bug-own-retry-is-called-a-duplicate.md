# A Go call's own retry was called a duplicate

`own_retry_is_called_a_duplicate`.

**Who found it.** An independent tester.

**How it showed.** A call joined an earlier one with its id, which gave up unsent. It took the turn, lost the answer, retried, and got `Duplicate`. No call was told that it had applied the message.

**The cause.** A repeat never noted its attempts, since it might have shared one with the earlier call.

**The fix.** It notes all but those whose batch really had an earlier call of the message.

**Test.** `TestRepeatThatTakesTheTurnItselfIsNoDuplicate`.

**Cost.** None.
