# Behind a marshaler, an old host dropped a newer field that was false, 0 or ""

`marshaler_drops_zero`. If that field was a pointer, "no" became "not yet decided".

**Cause.** An empty member that was not written again was put down to `omitempty`.

**Fix.** That excuse now needs evidence: a [probe](bug-convert-misses-client-body.md) must show that the type reads the member. Otherwise it is an unknown field, and the old host says 503.

Two related faults went with it. A marshaler that was seen to vary anywhere, such as by one encrypted field, was excused everywhere; now only the parts that vary are.
And `actor.Dropped` did not work behind a marshaler.

**Tests.** `TestBugMarshalerDropsZero`, `TestWhatAMarshalerMayWriteDifferently`, `TestGeneratedReleasesLoseNothing`.

**Cost.** None where a value is written as it was read. Elsewhere, a few decodes. Not measured. More actors wait during an upgrade, as they already did for plain structs.

**Rejected.** Refusing every missing zero. A field that has gained `omitempty` would then stop its actors for good.

**Attacked.** Each probe decoded the whole value, so a map of 2,000 entries whose field had gained `omitempty` used them up, and its actor got 503 for good.
A probe now takes only the part that it asks about (`TestLargeValuesAreNotTooManyToProbe`). One element then stood for others like it,
which [hid a field in a list of many kinds](bug-many-kinds-hide-a-field.md). None does now.

**Attacked again.** A kind that lay in a nested object still hid a zero, and a 65th kind hid a client's fee of 900. Both went with [that fix](bug-many-kinds-hide-a-field.md).
