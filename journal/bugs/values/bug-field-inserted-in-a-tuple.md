# A field that was inserted in a tuple read the next one's element

`field_inserted_in_a_tuple`.

**Who found it.** One of our testers.

**How it showed.** A struct's methods wrote it as `[cents, tax]`, and in the next release as `[cents, toll, tax]`. A stored tax was read as the toll, with no error.

**The cause.** The reader writes the stored elements again, and one more, just as it does if the field is appended.

**The fix.** If the stamp shows that such a struct has only gained fields, and its list has grown, the reader changes each field a little to see which elements are its own (`stamp_tuples.go`).
The turn fails if a new field lies among the stored elements, and one of the writer's beyond them.

**Test.** `TestBugFieldInsertedInATuple`.

**Cost.** Such a struct is read once and written twice more for each of its fields, once in a load, until it is saved again.
Only plain numbers, flags, texts and times are tried. A field of another type, or two that change places, are cases of [`marshaler_changes_a_meaning_unseen`](bug-marshaler-changes-a-meaning-unseen.md). `TestBugListInsertedInATuple` is expected to fail.
