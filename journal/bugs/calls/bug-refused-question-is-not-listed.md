# A refused question was not listed

`refused_question_is_not_listed`. Fixed.

**Who found it.** One of our testers.

**How it showed.** Five questions were refused after their askers had timed out. `/v1/refused` said that no message was refused.

**The cause.** A question was left out because its asker hears of the refusal, but that may have stopped waiting.

**The fix.** Every refusal of a message from an actor is listed, as `docs/http-api.md` says.

**Test.** `TestAnswerOrTimeOutResumesOnce` and `TestLongRefusalIsCutAndStaysARefusal`, which both used to expect the opposite.

**Cost.** One more row for each refused question, until the retention has passed.
