# An omitted array of nil pointers was read as zeros

`omitted_array_of_nils_is_read_as_zeros`.

**Who found it.** One of our testers.

**How it showed.** A release turned a `[2]*int` with `omitzero` into a `[2]int`. Two limits that were not set became limits of 0, with no error.

**The cause.** The rule for an omitted nil was held within an omitted struct, but not within an omitted array.

**The fix.** It is held there too (`omittedElements` in `stamp_rules.go`), and the turn waits.

**Test.** `TestBugOmittedArrayOfNilsIsReadAsZeros`.

**Cost.** If a release gives such an array pointers, an old host or a rollback waits for the actors that it has saved with none set. Elements with JSON methods of their own are not looked into. That is **open**, as a case of `marshaler_changes_a_meaning_unseen`: `TestBugOmittedNilsWithMethodsAreReadAsZeros` is expected to fail.
