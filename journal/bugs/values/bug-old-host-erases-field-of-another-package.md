# An old host erased a field of another package's type

**Who found it.** One of our testers.

**How it showed.** A gob state held a `Money` from another of the program's packages. A release gave that an unexported tax, and acknowledged 180 of it. An old host took an unrelated turn, and the tax was 0.
So it was with any field behind a pointer to a struct with a lock, and with one that is tagged `json:"-"` and yet is in the form.

**The cause.** Such fields have no digests, and the stamp said only that the whole `Money` was not empty, which stayed true.

**The fix.** From cluster version 8 the stamp lists those fields, with a digest of each one's values (`binary_hidden.go`). A reader that lacks one waits, unless it has the same values under a new name,
or writes the form as it was. So a new version of a library may still rename a field, or lose a cache.

**Rejected.** Giving ordinary digests to all packages of the main module. That would leave out libraries and other modules, and refuse renames that work today.

The generator of pairs then showed that a handwritten form could pass for a gob, and so for one that was written again. A gob must now begin with the description of a type.

**Tests.** `TestBugOldHostErasesFieldOfAnotherPackage`, `TestOldHostKeepsAFieldThatReadersAreNotShown`, `TestHandwrittenFormIsNoGob` and `TestOldHostKeepsAFieldBesideALock`.

**Cost.** A state that may have such fields (a `big.Int` and an interface count, a `time.Time` does not) is decoded twice more at each save, and at each read if it has any. Each field takes 9 bytes. See [the measurement](bug-changed-form-of-another-package-is-misread.md) with the next fix.

**What is left.** In an encrypted form, [padding may hide some fields](bug-old-host-erases-an-encrypted-field.md#what-is-left). A state that was last saved below cluster version 8 has no list, and a build of version 7 reads none: upgrade Keelhaul first, and the program afterwards.
