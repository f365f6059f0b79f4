# A save turned an unset value into an empty one

**Who found it.** An independent tester, as `upgrade_sets_an_omitted_field`.

**How it showed.** A nil list of names with text methods came back empty, after the upgrade's sweep or any save. A message of 160 kB whose lines omitted two UUIDs was also over the limit.

**The cause.** An unset word is stored with its text, so that an enum may be renumbered. The reader always gave that text to the unmarshaler.

**The fix.** A word that was unset stays so, if the reader's zero has that same text. So does a `ByMethods` type under `omitempty` or `omitzero`. A message that would be over the limit is written again without the texts of omitted arrays and slices.

**Test.** `TestUnsetLeafStaysUnset`, `TestOmittedZerosDoNotTakeAMessageOverItsLimit`.

**Cost.** None.

**What we did not do.** A `ByMethods` zero that is not omitted still passes its unmarshaler, which may attach a table to it. A value that an earlier build has read and saved again has lost the fact that it was unset.
