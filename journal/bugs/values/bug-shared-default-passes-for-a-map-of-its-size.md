# A shared default passed for a map of its size

**Who found it.** One of our testers, in [a fix](bug-shared-default-hides-a-stored-map.md) that had not been released.

**How it showed.** An account's own rate of 250 was stored in a gob. An old host, whose unmarshaler attaches the list prices, charged 900 and saved that.

**The cause.** Such a reader must write the stored form again. But a gob's field passed if it was as long, or had the same bytes in any order, or had those and more.

**The fix.** Each field of the gob must have the same numbers and texts, under the same keys of its maps. A reader with a shared map may add none, not even where a zero was stored. Only a field that differs between two writings of one state goes by its size, and it no longer excuses the others.

**Test.** `TestBugSharedDefaultPassesForAMapOfItsSize`.

**Cost.** Another encoding at such a load. No format has changed. If the writer held a copy of the shared map, the reader now waits when anything else in the gob has changed, such as a version. That has since been [narrowed](bug-unstored-table-stops-a-deploy.md).
The order of a list or of bytes is not compared, since it may come from a map, and an encrypted part still has only its size to go by.
