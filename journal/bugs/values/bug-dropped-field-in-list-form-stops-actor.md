# `actor.Dropped` did not work in a map that is written as a list

**Who found it.** One of our testers.

**How it showed.** The actors answered 503 after the upgrade, with the advice to declare the field `actor.Dropped`, which had been done.

**The cause.** A member's field was looked for by following its path through the Go type, which fails where a marshaler changes the outline.

**The fix.** Where the path leads nowhere, the struct is known by what it wrote: it has a `Dropped` field of that name, and the object has all its other fields.

**Test.** `TestBugDroppedFieldInListFormStopsActor`.

**Cost.** None.
