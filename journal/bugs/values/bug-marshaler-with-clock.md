# A marshaler that showed a figure from the clock stopped its actor for good

`marshaler_with_clock`. A state added `HoursInPort` for its readers. An hour after the turn it wrote 1 where 0 was stored, which was taken for a changed type: 500 to every read and send.

**Fix.** A member that is written differently is no loss if it is *derived*: the struct has no field of that name, and a [probe](bug-convert-misses-client-body.md) shows that
the unmarshaler does not read it. Both are needed, since a lenient unmarshaler may read an unknown name as zero and object to nothing.

**Tests.** `TestBugMarshalerWithClock`, `TestWhatAMarshalerMayWriteDifferently`.

**Cost.** Six more decodes of that value on each read, while the figure differs from the stored one. Not measured.

**What is left.** A derived member that was stored and is now left out looks just like a field of a later release, and gets 503 until it is always written, or declared `actor.Dropped`.
And a member that one release derives and another stores is overwritten by the first, unless the second has marked it. Give it a new name when it changes sides.

**Rejected.** Skipping the check where the same build wrote the value. The actor would stop at the next release instead.

**Attacked.** The fix let a wrong value through. An enum that is kept under another name in Go, and whose unmarshaler takes unknown names for a default,
passed for derived: "frozen" was saved again as "plain". Now each part of the value is nudged (`nudge.go`). A member is not derived if the unmarshaler heeds what
the marshaler then writes there, or if it alone shows some text of the value (`TestLenientEnumIsNotTakenForDerived`). That costs up to 256 more encodes and decodes for each derived
member, while it differs. A text that the unmarshaler works out from the clock, and keeps in a field, looks just like such an enum and is refused. Work it out in the marshaler.
That test once expected such a text to be excused if its field was tagged `json:"-"`. The case is there again, and expects the refusal: with the tag excused, a stored "FROZEN" was read as "plain".

**Attacked again.** A lenient enum still passed for derived in three ways: if its numbers were not consecutive, if it came late in a list that the type will not have cut down, and if it
followed an element of a kind that does derive that member. Now likely numbers are tried too, and each part is also nudged in all the elements at once (`TestLenientEnumIsSeenWhereverItIs`).
That costs one more encode of the whole value for each field, and sometimes a decode, while a derived member differs in several elements. Unusual numbers need [the writer's marks](bug-lenient-enum-passes-for-derived.md).

**Attacked with ordinary types.** Lists and maps of up to 300 lines, each with empty members left out and a number, a flag and a text from the clock, are read as they were stored (`TestDerivedMembersInEveryElementStopNoActor`).
A derived member with `omitempty` stopped its actor on a day when it was left out. That is [fixed for most types](bug-derived-field-in-form-stops-actor.md).
