# An old host erased a hidden pointer to a zero

**Who found it.** One of our testers. Version 8 did not have it.

**How it showed.** A release added a pointer within a struct that a gob stores and that is tagged `json:"-"`. It pointed at a rate of 0, and nil meant the standard rate. An old host saved it as nil.

**The cause.** A reader that lacks such a field must write the gob's values again. [That comparison](bug-shared-default-passes-for-a-map-of-its-size.md) counted only numbers and texts, and a zero struct has neither.

**The fix.** Whatever is in the gob counts, be it a struct, a list, a map or an interface.

**Test.** `TestBugOldHostErasesAHiddenPointerToZero`.

**Cost.** A gob does not tell a zero struct from a pointer to one. So a reader that lacks a zero struct and also a cache now waits, as it did at version 8. No format has changed.
