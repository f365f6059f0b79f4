# An old host gave a question an empty answer

`old_host_gives_question_an_empty_answer`. Fixed.

**Who found it.** One of our testers.

**How it showed.** A release turned an `On` into an `OnQuestion`. During its rollout an old host applied the question, and answered with no bytes. No release could read that, so the answer stayed parked, with the sender's later mail behind it.

**The cause.** A host ran a question without looking whether its handler has a reply.

**The fix.** Such a question fails as an unknown message does, and so waits for a host that has the reply. An empty answer that an earlier runtime has sent gives its sequel `ErrTimeout`. A refusal would say that the question was not applied, which is untrue; a time-out leaves that open.

**Test.** `TestBugOldHostGivesQuestionAnEmptyAnswer` and `TestAnEmptyAnswerEndsItsExchange`.

**Cost.** If a release drops a reply while others still ask for it, their questions are parked until an operator skips them.
