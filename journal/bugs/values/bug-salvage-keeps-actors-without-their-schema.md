# A salvage kept new actors whose values had lost their schema

`salvage_keeps_actors_without_their_schema`.

**Who found it.** An independent tester, on real processes.

**How it showed.** New actors had their first turns under way when the disks were lost, and the last disk was damaged. After the salvage and a restart, their reads and sends got 500, while a retry of the first turn's id was called a duplicate.

**The cause.** A slice has each schema once, and a host that has saved it there does not send it again. The salvage left out the damaged slices with their schemas, and then applied the rest of the log. A first turn needs no earlier head, so it was accepted.

**The fix.** While a replica applies the log that a recovery has kept, it rejects a turn that would store a state, item, timer, mail or parked message whose schema is neither in the slice nor in the entry. A large value has its schema within it, and so brings the row back.

To reject every turn for a damaged slice would be simpler, but would also lose the actors that the log has whole.

**Test.** `TestRecoveredLogKeepsNoValueWithoutItsSchema`.

**Cost.** One more read for each value in that log.
