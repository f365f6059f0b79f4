# A nested field that a binary state works out from the clock stops its actor

`nested_derived_field_stops_actor`. Open. It came with [the digests of binary states](bug-retype-is-misread.md), which stay, since the misreading that they prevent is worse.
Turns fail with a clear error, and nothing is lost.

**Cause.** There is one digest for each of the state's own fields. If one of those holds both stored and derived parts, a change to a derived part looks like a change to the form.

**Test.** `TestBugNestedDerivedFieldStopsActor`, which is expected to fail.

**The way out.** Tag the derived field `json:"-"`. For actors that have already stopped, also add a `Migrate` from a type in which the whole outer field has that tag.

**Tried.** Looking for derived fields of any kind, which works only for the state's own. Excusing an outer field for one derived part would let two swapped numbers beside it through.
A digest for each nested field should work, and has not been tried.
