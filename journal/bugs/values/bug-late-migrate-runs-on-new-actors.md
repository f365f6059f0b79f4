# A late migration runs on actors that are already in the new type

`late_migrate_runs_on_new_actors`, with `late_migrate_erases_a_new_actors_time`. **Open.** It breaks P128.

**Who found it.** Two of our testers.

**How it shows.** A release turns a text of dollars into cents with the option `,string`, and forgets its `Migrate`. When that comes, it also runs on the actors that were begun meanwhile, and a fee of 900 becomes 90,000.
Likewise if a text becomes an enum or a time, or an interface a number. If it becomes `[]byte`, the new actors get 500.

**The cause.** The stamp is [consulted](bug-late-migration-strands-new-actors.md) only if the old type fails to read the state. A string reads any text.

**Tried, and undone.** The stamp was consulted first. The tester's script held, but [a migration that was owed was then passed over](bug-owed-migrate-is-passed-over.md), in deploys that had made no mistake.

**Why no reader can tell.** This bug's test and the last case of that one have the same program and the same stored form, and need different answers. To refuse both would stop sound programs that work today, and leave this one no way out.
Only the program's author knows which is meant, and a way to say so would be a new feature.

**To avoid it,** give a retyped field a new name. After such a mistake, have the `Migrate` tell the two forms by their values.

**Test.** `TestBugLateMigrateRunsOnNewActors` is expected to fail.
