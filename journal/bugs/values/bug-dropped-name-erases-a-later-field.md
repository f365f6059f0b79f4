# A field whose name was once dropped was erased by the release before

`dropped_name_erases_a_later_field`

**Who found it.** An independent tester.

**How it showed.** Release 3 kept `rebate` as `actor.Dropped`, and release 4 brought the field back. One restart during that deploy, or a rollback, erased every rebate whose actor took a turn. `schema check` said "safe".

**The cause.** A reader's `Dropped` discards whatever has its name, whoever wrote it. The gate only asked what a new release makes of old values, and never what an old release makes of the new one's.

**The fix.** The gate asks that too, by the same table (`values.Discards`). A new schema is refused if a recorded one would discard a part of it, at any place. A recorded schema gets a warning, in either direction.

**What is left.** A release with just the schema from before the removal is a rollback to the cluster, which only warns. `schema check --file` refuses it.

**Test.** `TestVerdicts`, and the shared case "a name that was dropped cannot return".

**Cost.** After a removal has been rolled back, the next change of that type must first retire the schema that dropped the field.
