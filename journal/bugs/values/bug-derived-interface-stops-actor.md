# A derived interface that had become nil stopped its binary state

`derived_interface_stops_actor`. It was left by [`nested_derived_field_stops_actor`](bug-nested-derived-field-stops-actor.md). Turns failed with a clear error, and nothing was lost.

**How it showed.** `UnmarshalBinary` works out a `Warning error` from the clock. The state was saved with a warning, and could not be read on a day with none.
So too for an `any`, for a list, a map or a pointer that takes an interface and had become empty, and for a field that was nil in only some elements of a list.

**Cause.** A field is excused if the form is the same when it is changed. The reader has no value to put in a nil interface.

**Fix.** The writer has one. It sets the field to nil, and if the form is the same, says so in one more entry among the digests (`vacancyKey` in `internal/schema/binary_digest.go`).
A reader then accepts nil there, provided that it writes the stored form again. The digest stays, so any other value is checked as before. Earlier builds take the entry for an empty field. It belongs to cluster version 4, and is left out until the cluster has reached that (`TestVersion3GetsNoVacanciesAndNoMarksOfMembers`).

**Tests.** `TestBugDerivedInterfaceStopsActor` fails without it. `TestNoStoredInterfacePassesForDerived`, `TestAKindThatIsWrittenAsNilIsNotTakenForDerived`.

**Cost.** 9 bytes for each such derived field. Each field that takes an interface and is not nil, derived or not, adds two decodes and two encodes to a save; that is not measured.
Other binary states make the same allocations as before, and their time is within the noise (`BenchmarkSave`).

**What is left.** The actor still stops if it was last saved before this, or if the interface held a zero such as `overdue{}`: a stored kind that is written as nil is looks just the same.
That case is in the test of [`derived_field_in_form_stops_actor`](bug-derived-field-in-form-stops-actor.md).

One change is no longer seen. It needs a stored kind that is not zero, yet is written just as nil is, and a later release that reads those bytes as nil.
A field of text has [the same gap](bug-binary-enum-passes-for-derived.md).

**Rejected.** Having the reader put in a value of its own. A type switch writes an unknown type as it does nil, so a stored interface would pass for derived.
