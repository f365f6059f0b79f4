# A derived field stops its actor if the form is encrypted, or holds that field too

`derived_field_in_form_stops_actor`. **Open.** It is what is left of [`nested_derived_field_stops_actor`](bug-nested-derived-field-stops-actor.md). Turns fail with a clear error, and nothing is lost.

**How it shows.** `TestBugDerivedFieldInFormStopsActor` stores three states, and cannot read them a day later.

1. The binary form has other bytes each time, as an encrypted one has, and `UnmarshalBinary` works out a field from the clock.
2. The form is the whole struct, as by `gob`, and `UnmarshalBinary` then brings one field up to date.
3. `MarshalJSON` adds a member from the clock, with `omitempty`. It was stored, and today is left out.

The first two worked before states had [digests](bug-retype-is-misread.md). A type like the third failed then too.

**Cause.** A field is excused only if changing it leaves the form as it was, which the first two cannot show. The third looks just like a member that this release has no field for.

**Considered, and not tried.** Excusing a field whose change is not read back. A release that has stopped reading a stored field looks the same, and would lose its value in silence, which is worse.

**The way out.** Tag the field `json:"-"`, and write a derived member always.
