# An old host erased a pointer into a table

**Who found it.** One of our testers.

**How it showed.** A release added a currency to a binary state, as a pointer into a package's table, stored as its code. An old host ran a turn, and saved the state without it.

**The cause.** What two copies of a state share has no digest, and no other list in the stamp named the field.

**The fix.** From cluster version 9, if the digests leave out such a field, the list of [hidden fields](bug-old-host-erases-field-of-another-package.md) has all of the state's. A reader that lacks one must write the form again, or it waits.

**Test.** `TestBugOldHostErasesAPointerIntoATable`.

**Cost.** For such a state, one more walk at each save and 9 bytes for each field. Not measured. A state that was last saved earlier [has no such protection](bug-unstamped-value-is-misread.md).
