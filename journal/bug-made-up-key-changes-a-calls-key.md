# An equal call gets another key if an actor with a made-up key leads to it

`made_up_key_changes_a_calls_key`. Open.

**Who found it.** A review.

**How it showed.** After a restore or a recovery, a message was sent again and led to the same request, by way of an actor whose key was drawn at random. Released without a look at the books, it was paid twice. The pages warn of that, but P136 had promised the same key, and nothing proves that it cannot be kept.

**The cause.** An unnamed call's key depends on its path from the client's message.

**The fix.** None was built. [The review](316-changed-fault-tests-reviewed.md) weighs keys without the path, which would let two calls share one.

**Test.** `TestBugMadeUpKeyChangesACallsKey`, which is expected to fail.

**Cost.** None.
