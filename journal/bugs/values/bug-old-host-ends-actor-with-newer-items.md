# An old host ended an actor whose items it could not read

**Who found it.** One of our testers.

**How it showed.** A release noted refunds in a new collection, or in a new field of an item. An old host called `End`, and they were gone.

**The cause.** `End` deleted all rows without a look at them.

**The fix.** It judges them as [`Delete` does](bug-old-node-overwrites-newer-item.md). A collection that the program does not hold makes the turn wait, until it is held as one of `actor.Dropped`. Beyond 1,000 items or 1 MiB of a collection, it reads [only those whose shape is in doubt](bug-end-refuses-readable-items.md). The shapes are the [stamp](../../decisions/stamps-on-stored-values.md) of its length.

**Test.** `TestBugOldHostEndsActorWithNewerItems`.

**Cost.** `End` decodes up to that many items of each collection. A collection's length is stored with each shape that its items have.

**What is left.** Beyond that many, an item without a stamp is not judged, nor is one that only its marshaler has changed.
