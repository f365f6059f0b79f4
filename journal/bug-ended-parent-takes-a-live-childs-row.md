# An ended parent takes a live child's row

`ended_parent_takes_a_live_childs_row`.

**Who found it.** An independent tester, by reading.

**How it showed.** A sink's rows referred to each other with `ON DELETE CASCADE`. A parent was erased, its live child's row went too, and `/readyz` said nothing.

**The cause.** The sink does not notice which of its rows a cascade deletes.

**Open.** No fix has been tried. The sink could treat a deletion that takes others of its rows as one that is forbidden.

**Test.** `test/bugs/real/ended_parent_takes_a_live_childs_row/run.py` is expected to fail.
