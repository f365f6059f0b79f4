# An equal call gets another key if an actor with a made-up key leads to it

`made_up_key_changes_a_calls_key`.

**Who found it.** A review.

**How it showed.** After a restore or a recovery, a message was sent again and led to the same request, by way of an actor whose key was drawn at random. Released without a look at the books, it was paid twice. The pages warn of that, but P136 had promised the same key, and nothing proves that it cannot be kept.

**The cause.** An unnamed call's key depends on its path from the client's message.

**Half of it is fixed.** The keys stay as they are. An unnamed call that mail or a timer makes under the hold is parked: [decision 324](../../decisions/324-parking-calls-in-doubt.md).

**Test.** `TestUnnamedCallOfMailOrATimerUnderTheHoldWaitsForAnOperator`.

**The other half** was a call that a timer or a sequel makes only after the release. It is now parked too, until the books are settled: [decision 410](../../decisions/410-late-calls-wait-until-the-books-are-settled.md).

**Cost.** An operator's retry after a restore or a recovery.

**What a fix cannot cover.** Take two histories under 79a1140c. In both, a message leads to one call, by way of an actor with a random key: A in the first, and B in the second. The service has two different keys in them, since that release hashes the path.
Both are restored from one earlier backup, and the message now goes by way of B. The clusters are equal, and each needs another key. So no later release can give the same key to every call whose first turn 79a1140c took.
Nor can it park just those calls, since a lost message looks like a new one. It could only park all unnamed calls that come of mail, as the hold does until its release.

That proves nothing for a cluster that a later release has founded. There, keys without the path would need a count that all shards share for each client's message, and a scan that restores it after a recovery.

**A second reader's check.** The argument holds. It rests on two facts: that release puts the receiver's key into a scope's id, and a provider cannot look a call up by its request.
It also reaches further than it says. Any cluster that 79a1140c founded may be restored from a backup of that time, and [no recorded moment of change helps](bug-timer-name-pays-twice.md#what-is-left), so its keys can never change.

No such argument was found for a new cluster. The conflict in [the earlier entry](bug-generated-key-pays-twice.md) is none today, since mail of a listed root is parked. Nor is there a small fix: a sender cannot number its receivers in place of their keys,
since a turn that is taken again may mail them in another order, and fixed keys would then pay twice.
