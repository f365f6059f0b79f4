# A salvage revived states without their ids

`salvage_revives_states_without_ids`.

**Who found it.** An independent tester, on real processes.

**How it showed.** Actors that the plan gave up came back with their states, and without ids or collections. A repeated payment counted twice.

**The cause.** The keeper leaves out the damaged slices, and then applies the rest of its log. It took the host's word for a cold head, so it never saw that the head was gone, and wrote the whole state that the turn carried.

**The fix.** A sole replica of a recovered shard reads the head of every actor that it does not remember. The turn is then rejected.

**Test.** `TestRecoveredLogRevivesNoActorWhoseRowsAreLost`.

**Cost.** One more read for a cold actor's turn, until the shard has a second replica. With `--replicas 1` that lasts, after a recovery or a restore.
