# A marshaler changes a value's meaning, and no stamp shows it

`marshaler_changes_a_meaning_unseen`. **Open.**

**Who found it.** Our testers, and [the generator of pairs](pairs-of-releases.md).

**How it shows.** A release changes its methods, and declares no conversion. A stored value is read as another, with no error:

1. The marshaler now leaves a member out for a new default, where it left out a zero. So too if the unmarshaler gives a default to an omitted map or struct, or to an enum with no name after that default.
2. Two unexported fields beneath JSON methods are renamed, [trade a pointer](bug-traded-pointers-pass-for-a-rename.md), and change places, all at once. A nil becomes 0.
3. The binary form of a type in another of the program's packages changes, while no field of the state does.

**The cause.** The stamp gives the writer's fields. In the first and third they are the reader's, and in the second those of a plain rename.

**What was tried.** For the third, the [second digests](bug-changed-form-of-another-package-is-misread.md) were made to bind every reader. That mends it, and the package's tests pass.
But each read of a binary state then decodes it twice more, on top of [what already overran](bug-gob-state-overruns-from-version-8.md). It would also bring [`derived_field_in_form_stops_actor`](bug-derived-field-in-form-stops-actor.md) to unchanged programs, for fields that have no digest today. It was not kept.

The others are argued, and nothing was built. In the second, the stored bytes and the reader's fields are just those of a sound rename, and both readers leave the same fields zero. To refuse one refuses the other.
In the first, a program that has always omitted its default stores the same bytes and shape. The stamp would have to say which omitted fields were zero, in each element.

**The way out.** Give the field a new name in JSON, or add a `Migrate`, whenever its methods change what stored bytes mean.

**Test.** `TestBugMarshalerChangesAMeaningUnseen` is expected to fail.
