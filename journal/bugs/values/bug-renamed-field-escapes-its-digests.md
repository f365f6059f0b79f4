# A renamed field of a binary state escaped its digests

**Who found it.** A test: [the generator of pairs](../../decisions/pairs-of-releases.md), with seeds 1002990, 1004427, 1008027 and 1008230.

**How it showed.** A release renamed one of a binary state's fields, and also changed the form within it, or moved it. A nil was read as a zero, or a time as a text of its bytes.

**The cause.** The [second digests](bug-changed-form-of-another-package-is-misread.md) are found by name, and a reader may lack one of their fields. So nothing within a renamed field was compared.

**The fix.** If the state lacks just one of its own fields, and has just one new one, that is held to the other's digests (`renamedPart`). A field that has no digest is not counted as new.
Deeper in the state, a new field is taken for the only lacking one if it has all the fields that were within that (`formerKeys`, seed 1033007). That costs a reader of another layout one more walk.

**Tests.** `TestBugRenamedFieldEscapesItsDigests` and `TestFieldWithoutADigestIsNotTakenForARenamedOne`.

**Cost.** To remove a nil pointer and add a plain field in one release now takes `actor.Dropped`, as it does in JSON.

**What is left.** Two renames at once, or one deeper in the state of a field that holds no struct. That is listed with [`inserted_field_reads_other_bytes`](bug-inserted-field-reads-other-bytes.md).
