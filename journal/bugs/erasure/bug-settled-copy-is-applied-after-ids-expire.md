# A copy that had been settled was applied when its actor's ids expired

`settled_copy_is_applied_after_ids_expire`, found by an independent tester: a send to an ended actor was settled as not applied. Five seconds later the actor's ids had come due, and a delayed copy was applied.

**Cause.** A bar is stored as a receipt, but is no turn. So it did not cancel the expiry, which deleted it however young it was.

**Fix.** The expiry of ids passes over bars.

**Test.** `TestSettledCopyStaysBarredWhenIDsAreForgotten`.

**Cost.** An ended actor's bars stay for good. Few actors have any.
