# In a binary state, a struct cannot become a pointer

**Who found it.** One of our testers.

**How it showed.** In a state that is stored by gob, a release turned a UUID into a pointer to one. gob reads that, and an `int` may become a `*int`. But the turn got 500. Nothing is lost.

**The cause.** A field's digest counts a pointer to a struct or an array as a value of its own, so that nil is told from zero. The stored digest therefore differs from the reader's.

**Not fixed.** Digests are part of the disk format. A reader could also try the digest without its pointers, but would then take a stored nil for a zero wherever the stamp does not list nils: in unexported fields, and in states from before cluster version 7. Give the state a `Migrate`.

**Test.** `TestBugGobStructCannotBecomeAPointer`, in `internal/schema`, is expected to fail.

**Cost.** None.
