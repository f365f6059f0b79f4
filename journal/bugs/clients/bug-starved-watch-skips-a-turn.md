# A starved client's watch skipped a turn

**Found by** an independent tester: `starved_watch_skips_a_turn`.

**How it showed.** A third of 300 watches without a position missed, with no error, a turn that was sent a second after they began.

**Cause.** A late question said how long it had waited to leave. That left out its way to the node, with the handshake.

**Fix.** The answer has the age of its turn, and [the client asks again](../../decisions/618-when-a-turn-was-saved.md) unless that shows the turn to be from before the watch.

**Test.** `testWatchWhoseQuestionIsLateOnItsWay`, on all three clients.

**Cost.** A read of the history for each such question. A client that stays over 250 ms from a busy actor asks four times, and may start that much early. Beyond 500 ms its watch fails, and must follow a read.
