# A derived member was marked as kept, and its actor stopped

`derived_member_marked_kept`. It came with [the writer's marks](bug-lenient-enum-passes-for-derived.md), and was in no release. Turns failed with an error once the clock had changed the member.

**Two causes.**

1. A struct with one field was taken to be written as that field. So a derived `"late"` beside a map of fees was marked as kept as soon as a client used the key "late".
   Now that guess counts only if it explains every member of the object. Otherwise the members are tried. `TestNameWithinAnOnlyFieldKeepsNoDerivedMember`
2. Members of one name are tried in all the elements of a list at once. A running balance changed with the stored opening balance, and so seemed to be stored too.
   Now a member is not marked if the Go value of its own element is unchanged. `TestMemberDerivedFromItsNamesakeIsNotKept`

Both tests pass at 8ebcda1, and failed with the marks.

**Cost.** One more pass over the JSON for each try in a list that changes the value. Not measured.

**Where the writer cannot find the element,** as in a map or in a list whose field has another name, the second cause remained. There it now changes every second such number, and then the others.
If one that it left alone is written differently, none of them is marked (`linked`). `TestMemberDerivedFromItsNamesakeInARenamedListIsNotKept` fails without that, and `TestNamesakesThatAreAllStoredAreKept` guards the marks that should stay.
It costs two more reads and writes for each such name, which count towards the bound on tries. So a large state may have fewer marks. That was not timed.

**What is left.** The map gets no wrong mark now, but its actor still stops: the reader refuses that state even with every mark taken off, and so did 8ebcda1. `TestBugDerivedBalanceInMapStopsActor` is expected to fail, under [`derived_field_in_form_stops_actor`](bug-derived-field-in-form-stops-actor.md).
No change to the reader was tried. By reading, a link is also missed if the stored number and all that follow from it are in the same half.
