# A field in the middle of a handwritten form may read the bytes of others

`inserted_field_reads_other_bytes`. **Open.**

**Who found it.** A test: [the generator of pairs](pairs-of-releases.md), in about one of two hundred with handwritten forms.

**How it shows.** A release puts a fee into the middle of a form, against the documents, and declares no `Migrate`. In some stored state all that follows is empty, and begins with its length.
The fee is read from that length, and the rest as empty still, since `UnmarshalBinary` accepts a form that ends early.

A nil that is renamed and moved in the form may be given a value too, unless it is [the only one of the state's own fields that is renamed](bug-renamed-field-escapes-its-digests.md). The new name has no digest either.

**The cause.** Every field that was stored has its digest. A new field has none.

**Why it is not fixed.** A new field may have a default, and a reader cannot tell that from this value. Both are the same at each reading, and both are written into a form that differs from the stored one,
if the field was rightly appended to a struct within the state. To refuse both would stop what the documents allow. To learn where the value comes from takes a changed form, [which has ended the process](bug-binary-enum-passes-for-derived.md).
This is argued, and nothing was built.

**The way out.** Add fields at the end, or have `UnmarshalBinary` refuse a form that is too short. A state with any value after the new field is nearly always refused, which shows the mistake.

**Test.** `TestBugInsertedFieldReadsOtherBytes` is expected to fail.
