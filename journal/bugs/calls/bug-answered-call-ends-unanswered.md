# A full mailbox threw away a service's answer

`answered_call_ends_unanswered`, found by an independent tester: a service answered 128 calls in time, with 400 kB each, and some 90 sequels got `ErrTimeout` or `ErrCancelled`.

**Cause.** What an attempt had found was shed at the mailbox like a client's message. That counted on asking the service again, which a call that has been stopped never does. Failed attempts went uncounted in the same way.

**Fix.** `job.mayBeShed` is the one rule. What an attempt has found, also at a parked call, and whatever has been taken from an agenda, is always admitted, and counted.
It is in memory already, and the agendas wait for room before they take more.

**Tests.** `TestClientsLeaveRoomInAMailboxForWhatIsPromised`, `TestLargeAnswersAreAskedForOnce`.

**Cost.** A first burst of large answers for one slow actor can take more than a mailbox's share of the node's memory for messages. Clients then get 429 sooner, and timers may wait, until it has taken them.
