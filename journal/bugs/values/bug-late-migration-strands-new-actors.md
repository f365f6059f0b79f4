# A late migration stopped the actors that were begun without it

**Who found it.** One of our testers.

**How it showed.** A release renamed a field and forgot its `Migrate`. Old actors got 500, and new ones were saved in the new type as version 1. The `Migrate` then mended the old ones, and stopped the new.

**The cause.** A state's version alone chose its type, and version 1 now had two.

**The fix.** If the `Migrate`'s type fails on a state, as for a rename or a retype, and the stamp has the very shape of a later version's type, the state is read as of that version.
A type that only lacks a field, or has a narrower number, is not passed over: that change may have come within version 1, and the state still be owed its migration.
The same serves the way back, with a `Migrate` from the new type to the old. The old program unchanged cannot read what the new one has saved.

**Test.** `TestBugLateMigrationStrandsNewActors`.

**Cost.** None.

**Without a shape,** as in a binary state, or if the type has changed again since, the `Migrate` needs an old type with the fields of both. The error now says so.
