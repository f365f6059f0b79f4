# A union in JSON escaped its stamp

**Who found it.** One of our testers.

**How it showed.** A state had a list of entries, each with JSON methods around an interface. A release made a rate in one kind of entry a pointer, and an old host turned an acknowledged 0 into nil.
Another renumbered an omitted enum there, and read "sea" as "air". A third declared a field `actor.Dropped`, and its actors got 503 all the same.

**The cause.** A stamp's shape is made from static types, and so ends at an interface.

**The fix.** From cluster version 10 the stamp lists each struct in such an interface that has a pointer to zero or an omitted enum, with its name in Go and its shape (`stamp_kinds.go`).
A reader holds its own struct of that name to those two rules. Pairing them by their place in the value would survive a rename, but would stop an unchanged program whose unmarshaler sorts or prunes by the clock.

**Test.** `TestBugJSONUnionEscapesItsStamp`.

**Cost.** A value with such an interface is decoded and walked once more at each save. If it has a listed kind, it stores that one's shape, and is walked once more at each load. Not measured. Other values pay nothing.

## What is left

`union_is_only_partly_stamped`. **Open.** `TestBugUnionIsOnlyPartlyStamped` is expected to fail.

- An omitted nil is read as zero by a release with no pointer there. The stamp would also have to say which nils only stand for an earlier release's zeros, or every rollback from `*int` to `int` would stop. That has not been built.
- `actor.Dropped` does not work within a kind, since the reader looks for it in static types. The actor waits, and loses nothing. No fix has been tried.
- A kind that is renamed in Go in the same release is not checked, nor is a value from before version 10.

**The way out.** Give the union one pointer for each kind, in place of the interface.
