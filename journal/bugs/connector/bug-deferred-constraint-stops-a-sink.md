# A deferred constraint or a foreign key stopped a whole PostgreSQL sink

`deferred_constraint_stops_a_sink`.

**Who found it.** A review.

**How it showed.** One row broke a deferred constraint, or a foreign key forbade one deletion, and no later row was written.

**The cause.** The sink set aside only what failed as it was inserted. These failed at the commit, or in a `DELETE`.

**The fix.** The second try of a page makes all constraints immediate, and sifts deletions as it does states. A deletion waits in `_refused` as an empty state.

**Test.** `TestRowThatADeferredConstraintRefusesStopsNoOther` and `TestDeletionThatAForeignKeyForbidsWaitsAndStopsNoOther`.

**Cost.** One more round trip for each type that has deletions in a page. Rows that satisfy a deferred constraint only together may wait for as long as a bad row beside them does.
