# A rollback stops the actors that a release without its `Migrate` began

`rollback_strands_new_actors`. **Open.**

**Who found it.** One of our testers: it is what [an earlier fix](bug-late-migration-strands-new-actors.md) has left.

**How it shows.** A release renames a field and forgets its `Migrate`. Old actors get 500, so it is withdrawn. The actors that it began then get 500 from the old program. Nothing is lost.

**The cause.** Their state has the new field, and the old program has no code that says what it means.

**What was tried.** A reader that lacks one field, and has one other of the same kind in the same place, took that for a rename. The bug's test then passed.
But `TestBugLateMigrationStrandsNewActors` failed: 900 cents were read as 900 dollars, and 9 dollars as 9 cents.

**Why no reader can do it.** A release that only renames `Owed`, and one that also turns dollars into cents, store the same bytes with the same stamp. The old program would have to read them differently.
What is left is to stop the faulty release from beginning actors. For that the cluster would have to keep the shape of each type, which it does not, and that has not been built.

**The way out.** Deploy either program with a `Migrate` from the other's type. That reads both.

**Test.** `TestBugRollbackStrandsNewActors` is expected to fail.
