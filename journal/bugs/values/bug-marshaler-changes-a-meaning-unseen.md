# A marshaler changes a value's meaning, and no stamp shows it

`marshaler_changes_a_meaning_unseen`. **Open.**

**Who found it.** Our testers, and [the generator of pairs](../../decisions/pairs-of-releases.md).

**How it shows.** A release changes its methods, and declares no conversion. A stored value is read as another, with no error:

1. The marshaler now leaves a member out for a new default, where it left out a zero. So too if the unmarshaler gives a default to an omitted map or struct, or to an enum with no name after that default.
2. Two unexported fields beneath JSON methods are renamed, [trade a pointer](bug-traded-pointers-pass-for-a-rename.md), and change places, all at once. A nil becomes 0.
3. The binary form of a type in another of the program's packages changes, while no field of the state does.

**The cause.** The stamp gives the writer's fields. In the first and third they are the reader's, and in the second those of a plain rename.

**What was tried.** For the third, the [second digests](bug-changed-form-of-another-package-is-misread.md) were made to bind every reader. That mends it, and the package's tests pass.
But each read of a binary state then decodes it twice more, on top of [what already overran](bug-gob-state-overruns-from-version-8.md). It would also bring [`derived_field_in_form_stops_actor`](bug-derived-field-in-form-stops-actor.md) to unchanged programs, for fields that have no digest today. It was not kept.

It was tried again, to bind a reader of the same layout only if it writes the form just as it was stored, which spares ciphers and most clocks. That mends it too.
But a load of 1,000 such values took 26 ms (17 to 27) against 4.3 (3.3 to 4.6), and it stopped an unchanged program whose type stores a day and holds its age in days.
No rule can spare that one. Its reader has the writer's fields, writes the same form, and holds another number, and so does that of a release which has moved the first day of its calendar.

For the first, the stamp was made to list the fields beneath JSON methods that are zero somewhere. A reader that found one zero nowhere set it to zero, and waited if it then wrote more, and read that back as zero.
That mends the case of the test, for about a tenth more time at each save and a fifth at each load. It was not kept:

- It missed the same value in a map, and refused an `int` that became a `*int` beneath a marshaler. Both could be mended.
- A load would give a marshaler a zero that its release never stored, and a loop on that [hangs](bug-save-probe-hangs.md).
- It refuses a sound release that cannot be told from the unsound one. Let "normal" be left out, and be 0 in one release and 5 in the next, where 0 is now "lowest". Every byte and every field is that of a zero which has become a new default.

In the second, the stored bytes and the reader's fields are just those of a sound rename, and both readers leave the same fields zero. To refuse one refuses the other.

In each case, then, a sound program and an unsound one differ only in what their authors mean, which is [the third rule](../../../docs/stored-values.md#changing-a-type).

**The way out.** Give the field a new name in JSON, or add a `Migrate`, whenever its methods change what stored bytes mean.

**Test.** `TestBugMarshalerChangesAMeaningUnseen` is expected to fail.
