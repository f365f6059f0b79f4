# Parts of a PostgreSQL sink deadlock while actors swap unique values

`sink_parts_deadlock_over_swaps`. Open.

**Who found it.** An independent tester.

**How it showed.** With four parts, a unique index and steady swaps, 3 to 7 runs a minute ended in a deadlock. The parts started again, and the table came out right.

**The cause.** It was first put down to sweeps that locked other parts' rows. Probably each of two parts changes a row, and then waits at the index for the value that the other gives up.

**The fix.** None yet. Sweeps no longer take other parts' rows, but the script still had 3 deadlocks. Left to try: write a page again after a deadlock, or have parts take turns at a table that has such an index.

**Test.** `test/bugs/real/sink_parts_deadlock_over_swaps/run.py` is expected to fail.
