# Many erasures stopped a PostgreSQL sink

`many_erasures_stop_a_postgres_sink`.

**Who found it.** An independent tester.

**How it showed.** A page had 1,500 actors that were erased and had a state again, and one refused row. Over a link of 15 ms it outlasted its minute at every try, and the erased data stayed. No release had it.

**The cause.** [The fix for an erased row that stayed](../erasure/bug-refused-state-keeps-an-erased-row.md) took four round trips for each actor.

**The fix.** A type's erased rows are deleted together.

**Test.** `TestErasedRowsOfAPageGoInOneStatement`.

**Cost.** None.
