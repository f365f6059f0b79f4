# An answer that came in time lost to its time-out

`parked_answer_loses_to_timeout`. Fixed.

**Who found it.** One of our testers.

**How it showed.** A sequel panicked, so its answers were parked. Their time-outs came due, and were parked too. After the fix was deployed, a quarter of the sequels got `ErrTimeout`, and their answers were dropped.

**The cause.** The first of the two to have a *turn* won. An answer whose turn had failed left no mark on the time-out.

**The fix.** The first time that an answer's turn fails, for any reason, its time-out is moved to the year 9999. From then on only that answer, or a skip, ends the exchange. No format changes, so a host of an earlier release keeps to it. `actortest` does the same.

**Test.** `TestBugParkedAnswerLosesToTimeout`.

**Cost.** One more write for an answer that fails. The actor's pending timers show that date.

**What is left.** An answer that waits behind parked mail from the same actor had [a fix of its own](../mail/bug-answer-behind-a-parked-one-times-out.md).
For a pair that an earlier release has parked, the answer is retried first, unless the two lie on different pages of 64 parked messages.
