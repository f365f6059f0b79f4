# JSON methods barred the roll-back from `*int` to `int`

**Who found it.** One of our testers, in the work on [stamps](../../decisions/stamps-on-stored-values.md), before that was released.

**How it showed.** In a struct with JSON methods, a release turned an omitted `int` into a `*int`, and saved a value without touching that field. The earlier release then got 503 for it. Without the methods it read it.

**The cause.** The stamp says which nils only stand for an omitted zero. It also lists the nils that a marshaler may hide, and the check of that list did not look at the other.

**The fix.** It does now. But the first list was made from the JSON, which beneath a marshaler need not show a nil that a handler has set. So for such fields a save also compares the old Go value with the new, and each nil must have been at the same place.

**Test.** `TestBugMarshalerBarsRollbackOfAPointer` and `TestMarshalerHidesNoNewNil`, in `actor`.

**Cost.** Two more decodings at each save, for as long as a value has such a nil beneath methods.

A nil in a value that the pointer's release has made, or has taken over without a stamp, may be a true one. The earlier release waits for that, as [Upgrading](../../../docs/upgrading.md) now says.
