# A derived member was marked as kept, and its actor stopped

`derived_member_marked_kept`. It came with [the writer's marks](bug-lenient-enum-passes-for-derived.md), and was in no release. Turns failed with an error once the clock had changed the member.

**Two causes.**

1. A struct with one field was taken to be written as that field. So a derived `"late"` beside a map of fees was marked as kept as soon as a client used the key "late".
   Now that guess counts only if it explains every member of the object. Otherwise the members are tried. `TestNameWithinAnOnlyFieldKeepsNoDerivedMember`
2. Members of one name are tried in all the elements of a list at once. A running balance changed with the stored opening balance, and so seemed to be stored too.
   Now a member is not marked if the Go value of its own element is unchanged. `TestMemberDerivedFromItsNamesakeIsNotKept`

Both tests pass at 8ebcda1, and failed with the marks.

**Cost.** One more pass over the JSON for each try in a list that changes the value. Not measured.

That second rule let [a wrong value through](bug-reordered-list-loses-marks.md), and is now only a guess that must be proved.

**A list whose field has another name.** There the writer cannot find the element. If changing all the namesakes has changed just one number of the value, it guesses that they follow one of them.
It now searches for that one by halves, wherever it is, and the rest go unmarked only if the value is read as it is with those changed. `TestBugDerivedBalanceInRenamedListStopsActor` fails without that.

**A balance that is kept beside its list** leaves every element unchanged, so the proof failed for all of them. The stored one is now found, and [left out of it](bug-namesake-tries-regress.md).

**What is left.** The actor still stops, with an error, if there are several stored members in a renamed or very long list, or if a derived one is 1 less than one that is not held as a number. So it does in a map, as at 8ebcda1:
`TestBugDerivedBalanceInMapStopsActor` is expected to fail, under [`derived_field_in_form_stops_actor`](bug-derived-field-in-form-stops-actor.md).
That test's unmarshaler decodes every balance into an integer, so a reader sees it object to other kinds, and refuses whatever the marks are.
To excuse a number because another in its place is read alike would also excuse a code that is unknown, and taken for the default. That was not built.

**Tried, and undone** (851ce20). The writer changed every second such number, and marked none of them if one that it had left alone was then written differently. That cured the renamed list.
But a list that is sorted as it is written looks the same, so its members lost their marks, and an earlier release read two names of a lenient enum as the default, with no error.
It also made [a save's tries hang](bug-save-probe-hangs.md) on 27 of 30 pairs of days, where 3 do without it. A wrong value is worse than a stopped actor.
`TestNamesakesInASortedListAreKept` fails with that change.
