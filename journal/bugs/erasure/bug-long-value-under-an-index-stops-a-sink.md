# One row that an index refused stopped every other

`long_value_under_an_index_stops_a_sink`.

**Who found it.** An independent tester.

**How it showed.** A text of 3,000 characters under an index failed each page.

**The cause.** The sink had no way past a row that the database refused.

**The fix.** It halves the page under savepoints, and keeps the states at fault in `_refused`, in the cursor's transaction. `/readyz` names them, they are tried every 5 s, and a later turn or an erasure replaces them. A deferred constraint, or a foreign key that forbids a deletion, still stops the sink with its error.

**Test.** `TestRowThatATableRefusesWaitsAndStopsNoOther`, and the tester's script on real processes.

**Cost.** One more table. Such a page takes some dozens of round trips for each refused row.
