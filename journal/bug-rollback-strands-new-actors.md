# A rollback stops the actors that a release without its `Migrate` began

`rollback_strands_new_actors`. **Open.**

**Who found it.** One of our testers: it is what [an earlier fix](bug-late-migration-strands-new-actors.md) has left.

**How it shows.** A release renames a field and forgets its `Migrate`. Old actors get 500, so it is withdrawn. The actors that it began then get 500 from the old program. Nothing is lost.

**The cause.** Their state has the new field, and the old program has no code that says what it means.

**Why it is not fixed.** To read it would be a guess: `OwedCents` is not `Owed`. The release could have been refused only if the cluster kept the shape of each type, which it does not.

**The way out.** Deploy either program with a `Migrate` from the other's type. That reads both.

**Test.** `TestBugRollbackStrandsNewActors` is expected to fail.
