# After a forced recovery, two payments had one key

`recovery_drops_equal_call`

**How it showed.** A turn sent an account one order to pay, and was lost to a forced recovery. Taken again, it sent two. The account dropped the first as a repeat and booked the second,
but its call had the first one's key, and the provider paid nothing. If the new order sorted before the old one, the old one was also applied twice.
And whenever an operator retried [changed mail](../mail/bug-recovery-repeats-mail.md) as news, an equal call that came of it had the old key, and equal mail that came of it could be dropped.

**The cause.** Messages of one name from one turn to one actor, [*siblings*](bug-restore-mismatches-calls.md), are known by their rank, which moves when there are more, fewer or others.
Their calls are counted, but that of a message which was alone was not. And mail that was retried as news kept the cause of the mail that it did not repeat.

**The fix.** Siblings, and all that comes of them, carry a *shape*: a digest of which siblings there were. A receiver notes it. If a recovered sender's mail has a cause that is new,
but its siblings have come before in another shape, it is parked, as changed mail is. If an operator retries such mail, its turn gets a new cause, and so new keys for all that follows.

**Not taken.** A row for every call, so that later siblings count on from it. That costs every call a write, and leaves the old order applied twice.

**Tests.** `TestBugRecoveryDropsEqualCall`, `TestMailThatIsRetriedAsNewsHasANewCause`.

**Cost.** Siblings take 8 more bytes, and their receiver one more lookup and one more row. Mail from a sender that has been recovered takes one more lookup. Not measured.
Some mail that is new now waits for an operator. One who retries a repeat by mistake has it paid twice, as it is booked twice.

**Attacked.** An independent reviewer found a message that was applied twice with no question asked. When the repeated turn itself came of a sibling, the shape of its own siblings
told only how many they were. So if `x, y` became `y, z` and only `y` had come, it passed as new. The shape now has their bodies at every depth (`TestBugRecoveryRepeatsMailOfASibling`).
The cost is that more new mail waits for an operator, when a recovery falls between sibling turns that each send one actor several messages of one name.

**Attacked again.** Six sets of bodies, below up to three generations of siblings, all have shapes of their own, and their order does not count (`TestShapeTellsBodiesAtEveryDepth`). No fault was found.

**What was left.** These rows expired with the history, so a turn that was taken again later than that could still give two calls one key. They [are now kept](../recovery/bug-recovery-repeats-late-mail.md).
