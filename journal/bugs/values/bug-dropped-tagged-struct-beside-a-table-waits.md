# A gob that drops a tagged struct beside a table waits

`dropped_tagged_struct_beside_a_table_waits`. It is open, as part of `sound_changes_are_newly_refused`.

**Who found it.** One of our testers.

**How it shows.** One release of a gob state removes its field for a shared table, and declares a struct `actor.Dropped` that is zero and has a `json` tag. The actor gets 503. Nothing is lost.

**The cause.** [The fix for an untagged one](bug-dropped-zero-struct-beside-a-table-waits.md) looks in the gob for the name of the `Dropped`, which is that in JSON. The gob has the name in Go.

**The attempt.** We compared the names whatever their case. That mends `customs` for `Customs`, but no other tag, and lets more namesakes excuse a pointer to zero that is lost. It was not kept.

**The way out.** Keep the table's field.

**Test.** `TestBugDroppedTaggedStructBesideATableWaits`, which is expected to fail.
