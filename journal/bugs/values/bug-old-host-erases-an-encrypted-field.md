# An old host erased a field within an encrypted form

**Who found it.** A test. It had been suspected, by reading [an earlier fix](bug-old-host-erases-a-bit-within-a-gob.md).

**How it showed.** A binary state is encrypted, or has a part that is. A release gave a type of another package an unexported field, which took a spare bit, as it might the padding of a block. An old host ran a turn, and the field was gone.
So it was with a flag in a byte before a gob.

**The cause.** A reader that lacks a [hidden field](bug-old-host-erases-field-of-another-package.md) must write the form again. What differs at each write passed if it was as long, and the bytes before a gob were not compared.

**The fix.** Nothing passes on its length if the lacking field is the program's own and has one of the second digests. The documents ask that a derived field of an encrypted form be tagged `json:"-"`, and such a field has none.
Up to three bytes before a gob, apart from its length, must be the same.

**Tests.** `TestBugOldHostErasesAnEncryptedField` and `TestOldHostKeepsAFlagBeforeAGob`.

**Cost.** No format has changed. To remove an untagged cache that `UnmarshalBinary` fills now takes `actor.Dropped` if the form has a cipher, a nonce, or nanoseconds outside a gob. It always did in the state's own package.

## What is left

`stored_field_passes_for_a_cache`. **Open,** for a field that is tagged `json:"-"`, lies beside a lock or is a library's, and for any hidden field that only changes the order of a form.
Four to eight bytes before a gob count as encrypted, since they may be its checksum.

Take two writers with the same fields and values. One stores the field in a spare bit, and the other works it out as a cache. Their stamps are the same, and their forms are noise of one length.
A release may remove such a cache, and a library or Go itself may do so where the user can declare nothing. So the reader must serve the second, and cannot tell it from the first.
Likewise a form whose order holds a field looks like one that its writer made by ranging over a map.

**Tried.** To take nothing on its length, and to ask for the stored order. That passes the open test. But an encrypted state could then not lose a tagged cache, nor could one that ranges over a map lose any, which the documents allow. It was not kept.

`TestBugStoredFieldPassesForACache` is expected to fail.

**The way out.** Give such a release a `Migrate`, so that old hosts wait.
