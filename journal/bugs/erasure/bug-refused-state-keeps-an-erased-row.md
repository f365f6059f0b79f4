# An erased actor kept its row in PostgreSQL if its next state was refused

`refused_state_keeps_an_erased_row`.

**Who found it.** An independent tester.

**How it showed.** Actors were erased, and at once got a state that a constraint refused. Their erased data stayed in the table.

**The cause.** The sink counted on the new state to replace the row.

**The fix.** A page that has refusals first deletes the rows of the actors that it erases. If a foreign key forbids that as well, the table `_erased` notes the row, and each later try of the actor tries the deletion too. At first that was forgotten, and the row stayed even after the foreign key had let go.

**Test.** `TestErasedRowGoesThoughTheNextStateIsRefused` and `TestErasedRowGoesOnceItsForeignKeyLetsItThoughLaterStatesAreRefused`.

**Cost.** One more table. A few round trips for each type, only in a page that has refusals.
