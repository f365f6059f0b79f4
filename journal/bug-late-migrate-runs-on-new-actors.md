# A late migration ran on actors that were already in the new type

`late_migrate_runs_on_new_actors`.

**Who found it.** One of our testers.

**How it showed.** A release turned a text of dollars into cents with the option `,string`, and forgot its `Migrate`. When that came, it also ran on the actors that had been begun meanwhile, and a fee of 900 became 90,000.

**The cause.** The stamp was [consulted](bug-late-migration-strands-new-actors.md) only if the old type failed to read the state. A string reads any text.

**The fix.** It is consulted first (`retypedAt` in `actor/state.go`). The migration is passed over if a later type has the writer's very shape and reads the state, and no free change leads from that shape to the old type.

**Test.** `TestBugLateMigrateRunsOnNewActors`.

**Cost.** The old type must be as it was, as the documents have always asked. One that has a string for an enum, where the new type has the stored shape, now looks like this case: the program and the stored bytes are the same. Maps, interfaces and raw JSON may still stand in.
