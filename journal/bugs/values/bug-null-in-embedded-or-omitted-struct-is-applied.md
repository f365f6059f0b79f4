# A null in an embedded or omitted struct was applied as zero

`null_in_embedded_or_omitted_struct_is_applied`

**Who found it.** One of our testers.

**How it showed.** `{"limit":null}` set a limit of 0 if the field lay behind an embedded pointer. Behind an unmarshaler, a `null` or a surplus element got 200 if it lay in a field tagged `omitzero` that came out as zero.

**The cause.** One flag said both "may be missing from the JSON" and "its tag makes it optional". And a member that was not written again was not judged by its type.

**The fix.** `field.omits` goes by the field's own tag. `probe.misfit` judges whatever was not written again by the Go type in its place, the elements of lists too.

**Test.** `TestBugNullIsNotTakenForZero`.

**Cost.** None to speak of.
