# A field in the middle of a handwritten form may read the bytes of others

`inserted_field_reads_other_bytes`. **Open,** in part.

**Who found it.** A test: [the generator of pairs](../../decisions/pairs-of-releases.md), in about one of 250 with handwritten forms.

**How it showed.** A release puts a fee into the middle of a form, against the documents, and declares no `Migrate`. In some stored state all that follows is empty, and begins with its length.
The fee was read from that length, and the rest as empty still, since `UnmarshalBinary` accepts a form that ends early. So it was for an old host whose successor had removed a field.

**The cause.** Every field that was stored has its digest. A new field has none, and its value may as well be a default.

**The fix.** A new field with a value is refused if the stored form has the bytes that now lead up to it, and it is written before a stored field, or in a struct that lacks one (`binary_gained.go`).
A name, a tag or a new version before it clears it. Its place shows in the bytes that change when it is set to zero. `UnmarshalBinary` is given nothing new.

To refuse every new field with a value would stop a default at the end of a form, which the documents allow. So would going by the order of the Go fields, which need not be that of the form.

**Tests.** `TestBugInsertedFieldReadsOtherBytes`, `TestGainedFieldMayNotReadAnothersBytes` and `TestGainedFieldMayHaveADefault`.

**Cost.** Only a state of another layout pays: one more walk, and two writes of a form for each new field with a value. If its leading bytes are stored, add one for each other field.
A field with a default in the middle of a form now needs a `Migrate` if the two forms are told apart by their length alone. So may one in a struct within the state, if little but a version comes before it.

## The second fix

About one generated pair in a thousand still lost a value. Of the 26 that we had, 25 still showed it, and they had these causes:

| The rule missed the field, since | Now |
| --- | --- |
| an earlier struct had grown or shrunk, or was a gob, so the leading bytes were not stored | It steps over such a nested form in both, each by its own length (`binary_nested.go`). Not if that has a new version. |
| it was a struct, written with another length than it was read with, or a list of several | It begins at that length or count. |
| it took the byte of a lost pointer, so the form had not grown, as if a version had become a field | That is excused only if the reader's layout, without its new fields, is the writer's. |
| it was a `net.IP` of one byte, which has no text, and so had the digest of none | A reader gives a value that cannot be written a digest of its own. |
| a few handwritten bytes before a gob had changed, and the whole passed for the same gob | They must be as many. |

A checksum at the end no longer hides the order of two fields: the one whose bytes begin to change later is the later. No format has changed, so all this holds for states that were saved at version 8.

**Tests.** `TestBugInsertedFieldBesideAnotherChange`, `TestBugShiftedFieldsKeepTheirDigests`, `TestBugInsertedFieldBeforeAChecksum` and `TestGainedFieldIsPlacedAfterAChangedForm` fail without it.
`TestGainedDefaultIsNotRefusedByChance`, `TestGainedFieldMayFollowANestedVersion` and `TestEncryptedStateMayGainACacheAndWidenANumber` have what must still be read. [The totals](../../decisions/pairs-of-releases.md) are with the generator.

**Cost.** A state of another layout writes each changed nested form once more. Not measured. A release now needs a `Migrate` if it makes a field of a stored version or spare bit and also changes another field,
or if it changes any field while an unexported one holds [a library value that has no text](bug-address-without-a-text-stops-its-actor.md).

## The third fix

- **A leading checksum or length** passed for a new version. A CRC-32 or a length of four bytes, in the first 16 of the state's form, is now blanked before the rule is held.
  Both the stored form and the reader's must have the right one in the same place (`binary_sum.go`). `TestBugInsertedFieldAfterAChecksum` fails without that.
- **A shift that also emptied a nested form** (seed 1504941) had the reader write other bytes before the new field. If its struct lacks a stored field, the rule now also tries a length of 0
  for each nested form that was read as zero. `TestBugShiftBesideARename` fails without that.

With both, 1,200 fresh pairs from seed 1,800,000 had no silent loss and no false refusal in 59,000 passages. That is too few to show a loss as rare as these, and the generator has no checksums or defaults.

**Cost.** A state of another layout is written once more, and so is one zero of each type of nested form. Not measured. No format has changed.

## What is left

- **A cipher.** Take a stored form with an empty note. One reader has a fee before the note, and reads the note's length as 1. Another has a fee at the end, whose default is 1.
  They have the same fields and read the same values. All that they write is noise of the same length, and they reject any other bytes. The second must be served, so the first is. `TestBugInsertedFieldWithinACipher` is expected to fail.
- **Unexported fields that are changed two at a time, in another package.** A release removes one text and renames the next. An old host finds the stored value under its first name, and the second empty.
  The stamp, the reader's fields and all that it reads and writes are those of a rename with a field added at the end, which must be served. So too a field that replaces another and writes its bytes: that is a new type for the same value.
  `TestBugChangedFieldsPassForARename` is expected to fail.
- **A lost pointer, if the value [lacks one of its structs](bug-empty-list-makes-an-added-version-wait.md).** `TestBugInsertedFieldTakesAPointersByte` is expected to fail.
- **Any other checksum or length at the start of the form,** or one at the start of a nested form, differs from the stored one, as a new version does. The reader is not told which it is. `TestBugInsertedFieldAfterAShortLength` is expected to fail.
- **A state that was last saved before version 8** does not say which fields its writer had.

**The way out.** Add fields at the end, or have `UnmarshalBinary` refuse a form that is too short.
