# A nested field that a binary state worked out from the clock stopped its actor

`nested_derived_field_stops_actor`. It came with [the digests of binary states](bug-retype-is-misread.md). Turns failed with a clear error, and nothing was lost.

**Cause.** There was one digest for each of the state's own fields. If one of those held both stored and derived parts, a change to a derived part looked like a change to the form.

**Fix.** Each field has a digest of its own, at any depth (`internal/schema/binary_digest.go`). One digest covers that field in all the elements of a list or a map, and in all the nodes of a tree,
so their number depends on the type and not on the size of the value. A field that reads differently is excused only if changing it, in every element, leaves the form as it was stored.
The fields beside it are still checked. Nothing global is changed to find that out.

Two of its kin went with it. A derived field, even one of the state's own, stopped its actor if the form had since gained a field at its end, or if the form ranged over a map.
The stored form may now be the start of the new one. Or it may have the same bytes in another order, if the change to the field is not read back from it.

**Tests.** `TestBugNestedDerivedFieldStopsActor`; `TestOnlyTheDerivedPartsOfAFieldAreExcused`, which also swaps two numbers beside the derived ones, in a struct, a pointer, a list, a tree, a map and an interface;
`TestDerivedFieldStopsNoFormThatVaries`. `TestDigestsNeverChange` has new bytes, since this changes folder format 3 before its release.

**Cost.** 9 bytes for each field at any depth, where it was 8 for each of the state's own. A read decodes the form twice more and writes it twice for each derived field that has changed. Not measured.
To change a field between a struct and a pointer to it now needs a `Migrate`.

**What is left.** A form whose very bytes differ each time, as when it is encrypted or compresses a map, cannot show that a field has no part in it. There the turn still fails with a clear error, and the field needs the tag `json:"-"`.

**Rejected.** Excusing an outer field for one derived part, which would let two swapped numbers beside it through.

**Attacked.** An independent reviewer found two faults in how a field is changed, and both are fixed. An array was never changed, so a derived one stopped its actor (`TestDerivedArrayStopsNoActor`).
A float of -0.5 was changed to itself, so a stored one that was misread as that passed for derived (`TestNoStoredFloatPassesForDerived`).
Encrypted forms, and those that hold the derived field too, are [an open bug](bug-derived-field-in-form-stops-actor.md). By reading, so is a form that both ranges over a map and has grown.
A derived interface that has become nil [is fixed](bug-derived-interface-stops-actor.md).
