# One rejection slowed a burst

`one_rejection_slows_a_burst`

**Who found it.** One of our testers, in an attack on [the fix that caused it](bug-rejections-of-many-actors-stall-a-go-client.md).

**How it showed.** After one 400, a busy Go client took 6 to 14 s for 2,000 messages to that actor, and 0.6 s without it.

**The cause.** After a rejection a line sends one message at a time until that has cost one `AttemptTimeout`. The cost was timed only by batches in which nothing named a predecessor.
A busy client has none, so it went by the quickest batch that it had ever seen.

**The fix.** A batch's time is passed over only if a send in it named a predecessor and failed, since only that can have waited in vain. The same burst takes 2.2 s, of which 1.4 s is the caution.

**Test.** `TestBugOneRejectionSlowsABurst`.

**Cost.** None.
