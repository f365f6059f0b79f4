# Parts of a PostgreSQL sink deadlock while actors swap unique values

`sink_parts_deadlock_over_swaps`.

**Who found it.** An independent tester.

**How it showed.** With four parts, a unique index and steady swaps, 3 to 7 runs a minute ended in a deadlock. The parts started again, and the table came out right.

**The cause.** It was first put down to sweeps that locked other parts' rows. Probably each of two parts changes a row, and then waits at the index for the value that the other gives up.

**The fix.** A transaction that ends in a deadlock is run again, and the part goes on. An earlier attempt kept sweeps from taking other parts' rows, but the script still had 3 deadlocks.

**Test.** `TestPageIsWrittenAgainAfterADeadlock`.

**Cost.** The deadlocks still happen. Each takes PostgreSQL's `deadlock_timeout`, and shows in its log.
