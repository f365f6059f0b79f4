# A field in the middle of a handwritten form may read the bytes of others

`inserted_field_reads_other_bytes`. **Open,** in part.

**Who found it.** A test: [the generator of pairs](pairs-of-releases.md), in about one of 250 with handwritten forms.

**How it showed.** A release puts a fee into the middle of a form, against the documents, and declares no `Migrate`. In some stored state all that follows is empty, and begins with its length.
The fee was read from that length, and the rest as empty still, since `UnmarshalBinary` accepts a form that ends early. So it was for an old host whose successor had removed a field.

**The cause.** Every field that was stored has its digest. A new field has none, and its value may as well be a default.

**The fix.** A new field with a value is refused if the stored form has the bytes that now lead up to it, and it is written before a stored field, or in a struct that lacks one (`binary_gained.go`).
A name, a tag or a new version before it clears it. Its place shows in the bytes that change when it is set to zero. `UnmarshalBinary` is given nothing new.

To refuse every new field with a value would stop a default at the end of a form, which the documents allow. So would going by the order of the Go fields, which need not be that of the form.

**Tests.** `TestBugInsertedFieldReadsOtherBytes`, `TestGainedFieldMayNotReadAnothersBytes` and `TestGainedFieldMayHaveADefault`.

**Cost.** Only a state of another layout pays: one more walk, and two writes of a form for each new field with a value. If its leading bytes are stored, add one for each other field.
A field with a default in the middle of a form now needs a `Migrate` if the two forms are told apart by their length alone. So may one in a struct within the state, if little but a version comes before it.

**What is left.** The rule needs to see both things, and the second digests of cluster version 8. It misses a form with a checksum or a cipher, where every field changes the same bytes, and one whose earlier part has changed in the same release, or is a gob, whose bytes differ between processes.
To refuse those would stop a checksummed form that gains a default at its end, and any form with a new version. It also misses a new struct that is written with another length than it was read with, and a field that takes the byte of a lost pointer: a form of the same size looks like one whose spare bit has become a field. It passes over a struct that also lacks a field with a value, as after a rename.
A field that is removed from the middle shifts the others too, and their digests can miss that: a `net.IP` of one byte has no text, and so the digest of none.
In all, about one generated pair in a thousand still loses a value, where one in 250 did.
`TestBugInsertedFieldBeforeAChecksum`, `TestBugInsertedFieldBesideAnotherChange` and `TestBugShiftedFieldsKeepTheirDigests` are expected to fail.

**The way out.** Add fields at the end, or have `UnmarshalBinary` refuse a form that is too short.
