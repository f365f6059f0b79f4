# Mail of a kept turn passed for the mail of a lost one

`recovery_mistakes_kept_mail` (fixed), `late_answer_hides_kept_mail` (open)

Both were found by review, and shown by tests that play the sender's relay to a real host. Neither has been seen in a running cluster.
Both need a forced recovery that [keeps a cut-off host's turns](bug-recovery-loses-kept-mail.md), whose mail has numbers that the lost turns' mail had too.

**How it showed.**

1. The cut-off host and its successor had taken the same message in different states. The lost turn had sent the order y, and the kept one x and y.
   The receiver dropped x and applied y twice, and asked nobody. With x and then x, x, two payments got one key. The same mail in a new block of numbers was [parked](bug-recovery-drops-equal-call.md), as it should be.
2. A kept answer had the number of a lost order. The answer was dropped, and the kept copy of that order, which came next, was applied again.

**Cause.** A receiver judges mail by its cause only once it has seen one number with two causes. In the first case the causes were equal, since they go by rank and
not by body. In the second there was none to compare: an answer has no cause.

**Fix.** No format changes.

- A repeat must also say what its cause said, and have had the same siblings. Otherwise the count is rewound, and the rest is judged as for any kept mail.
- So is it for an answer whose number was consumed while its sequel still waits. To consume an answer always removes the sequel.
- If the question has timed out, the answer shows nothing. So an actor that has ever sent to the sender, as only such a one gets answers, looks up the cause of
  each new piece. One whose cause has come before is parked. It is not dropped, so that without a recovery no mail can be lost to a fault in causes.

**What is left.** Behind such a late answer, mail with a cause that is new to the receiver is applied. It may yet repeat the lost mail, if its turn now sends more or other
messages of that name, or goes back to a message with `ForgetID`. Every kept piece up to the last lost number must be a late answer or an exact repeat for that.

**Tried.**

- To look at the siblings' shape for each new piece. Shapes differ without any recovery too, where two sibling turns send different things, so sound mail would be parked.
- To have a number's stub say that it was no answer's. That closes the gap: with three lines for it, the open test passes. But it adds to a sealed format, and so it waits for the next cluster version.

**Tests.** `TestBugRecoveryMistakesKeptMail`, `TestBugRecoveryLosesKeptAnswer`, `TestBugKeptAnswersHideARepeat`. Open: `TestBugLateAnswerHidesKeptMail`.

**Cost.** Up to three more look-ups for a piece that a relay repeats. Up to two for each new piece, of which the second is only between actors that write to each other. That was not timed.
After a recovery, kept mail whose body differs from the lost mail's now waits for an operator, where it was dropped.
