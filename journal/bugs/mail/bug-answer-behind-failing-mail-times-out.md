# An answer lost to its time-out although it was ahead of it in the mailbox

`answer_behind_failing_mail_times_out`, found by an independent tester: a busy asker got a note that said "not yet" once, and the answer behind it. Its sequel got `ErrTimeout`.

**Cause.** The answer was turned back, since it may not pass the note. Only the sender's next [inquiry](bug-answer-behind-a-parked-one-times-out.md) put the time-out off, and that joined the mailbox behind the time-out.

**Fix.** An answer that is turned back for earlier mail puts its time-out off there and then.

**Test.** `TestAnswerThatIsTurnedBackForEarlierMailPutsItsTimeOutOff`.

**Cost.** None: the inquiry would have made the same write.
