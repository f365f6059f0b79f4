# A derived member was marked as kept, and its actor stopped

`derived_member_marked_kept`. It came with [the writer's marks](bug-lenient-enum-passes-for-derived.md), and was in no release. Turns failed with an error once the clock had changed the member.

**Two causes.**

1. A struct with one field was taken to be written as that field. So a derived `"late"` beside a map of fees was marked as kept as soon as a client used the key "late".
   Now that guess counts only if it explains every member of the object. Otherwise the members are tried. `TestNameWithinAnOnlyFieldKeepsNoDerivedMember`
2. Members of one name are tried in all the elements of a list at once. A running balance changed with the stored opening balance, and so seemed to be stored too.
   Now a member is not marked if the Go value of its own element is unchanged. `TestMemberDerivedFromItsNamesakeIsNotKept`

Both tests pass at 8ebcda1, and failed with the marks.

**Cost.** One more pass over the JSON for each try in a list that changes the value. Not measured.

**What is left.** By reading, the second cause remains where the writer cannot find the element, as in a map or in a list whose field has another name. No test shows it yet.
