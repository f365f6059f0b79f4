# A send with If-State got 404, and was then applied

**Found by** an independent tester: `if_states_404_is_applied_after_all`.

**How it showed.** A link broke with the send on it. The node's second try got 404, the actor was opened, and the first try arrived.

**Cause.** After a lost try the router turns every denial into 503, but it spared `not_found`, which was only for reads.

**Fix.** It spares that only for reads.

**Test.** `TestSendIsNotToldThatItsActorHasNoStateAfterALostTry`.

**Cost.** One more attempt after a lost try.
