# A derived field stops its actor if the form is encrypted, or holds that field too

`derived_field_in_form_stops_actor`. **Fixed for JSON; open for binary forms.** It is what is left of [`nested_derived_field_stops_actor`](bug-nested-derived-field-stops-actor.md). Turns fail with a clear error, and nothing is lost.

**How it shows.** Three states are stored, and cannot be read a day later. `TestBugDerivedFieldInFormStopsActor` has the first two,
and [an interface that held a zero](bug-derived-interface-stops-actor.md). The third is fixed.

1. The binary form has other bytes each time, as an encrypted one has, and `UnmarshalBinary` works out a field from the clock.
2. The form is the whole struct, as by `gob`, and `UnmarshalBinary` then brings one field up to date.
3. `MarshalJSON` adds a member from the clock, with `omitempty`. It was stored, and today is left out.

The first two worked before states had [digests](bug-retype-is-misread.md). A type like the third failed then too.

**Cause.** A field is excused only if changing it leaves the form as it was, which the first two cannot show. The third looks just like a member that this release has no field for.

**No reader can tell.** Take one release that reads `Days` from the form, and one that works it out as 30. For a state of 30 days they store the same form and the same digests.
A reader that sets `Days` to 14 is right after the second, and has lost a stored value after the first. It has the same bytes and the same code in both cases. So a fix must have the writer store more.
The same holds for the third state: the stored `"late":true` is just what a later release with a real field `Late` would store.

**Fix for the third.** The writer puts two tabs after the name of a member if it reads the same value without it, and each field of its struct has a member of its own name.
A reader may leave such a member out. `TestDerivedMemberThatIsLeftOutStopsNoActor` fails without that. The second condition keeps a stored member that happens to have its default (`TestAMemberThatHasItsDefaultIsNotDropped`).
So the actor still waits if the struct has a field under another name, if the member is stored in other elements of its list, or if it was last saved before there were [such marks](bug-lenient-enum-passes-for-derived.md), where the cost is.

**Tried, and taken out again.** Each cured the first two states, and each let a wrong value through without an error.

1. The reader excuses a field whose change is not read back, whatever became of the form. A release that had stopped reading a stored field then lost it:
   `TestOnlyTheDerivedPartsOfAFieldAreExcused` and `TestStoredFieldThatLooksDerivedIsNotExcused` failed.
2. The writer changes each of the state's own fields, to zero and to another value, and stores no digest for one that is read back as before both times. That still refuses the release that has stopped reading.
   But a stored field that takes unknown values for its default lost its digest too, and a release with another default read 30 days as 14. `TestStoredFieldThatLooksDerivedIsNotExcused` failed.
   It also costs every binary state up to six more calls of its methods for each field in each save, some of them on values that the program never made.
3. Both together. The writer keeps the digest, and notes each field whose change is not read back. The reader excuses only those, and only if none of 1,024 other numbers is read back either.
   That refuses both releases above. But texts cannot be counted through: a stored "standard" was read as a later default, "economy". `TestStoredTextThatLooksDerivedIsNotExcused` failed.
   A save of two numbers took 17 µs against 9, and a read of the second state 59 ms.

**No writer can tell either.** A field that is brought up to date, and one that is stored but reads all but one unknown value as its default, behave alike for every value but that one.
Both are stored as the default, and both are read as something else later. To excuse the first is to misread the second.

**Rejected.** Excusing whatever the same build wrote. The actor would stop at the next release instead.

**Why the digests stay.** Without them, a release that swapped two numbers in a form read what was owed as what was paid, gave no error, and saved that over the right value. It could happen to any binary state.
This bug needs an unusual type, names the field in its error, and leaves the stored state as it was, for a release with the tag to read.

**The way out.** Tag the field `json:"-"`, and write a derived member always.

**A map, too.** A member that is stored in one element of a map, and derived from that and the clock in the others, [stops its actor](bug-derived-member-marked-kept.md) as well: `TestBugDerivedBalanceInMapStopsActor`.

**Tried again, with [stamps](../../decisions/stamps-on-stored-values.md).** With every save stamped, all four open tests still fail. A binary state has no shape, and one would not help: the type that stores `Days` and the one that derives it have the same fields.
Leaving out the writer's tries freed the two JSON states of `bug_derived_member_still_marked_test.go`, but [let stored names be misread](bug-save-probe-hangs.md), and was dropped.
