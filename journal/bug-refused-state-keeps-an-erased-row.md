# An erased actor kept its row in PostgreSQL if its next state was refused

`refused_state_keeps_an_erased_row`.

**Who found it.** An independent tester.

**How it showed.** Actors were erased, and at once got a state that a constraint refused. Their erased data stayed in the table.

**The cause.** The sink counted on the new state to replace the row.

**The fix.** A page that has refusals first deletes the rows of the actors that it erases. If a foreign key forbids that as well, the row stays until a state is taken, and `/readyz` names it.

**Test.** `TestErasedRowGoesThoughTheNextStateIsRefused`.

**Cost.** Four round trips for each such actor, only in a page that has refusals.
