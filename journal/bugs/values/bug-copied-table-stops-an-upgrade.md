# A handler's copy of a table stopped an unchanged program after the upgrade

**Who found it.** One of our testers, beside [another fault](bug-unstored-table-stops-a-deploy.md).

**How it showed.** A binary state's unmarshaler attached a package's table, and its handler put a copy there. The form was a gob with a checksum of an inner gob. After Keelhaul was upgraded, its actors got 503.

**The cause.** The releases up to version 8 gave that copy a digest. A reader no longer [enters the table](bug-first-digests-range-over-a-shared-map.md), and so [had to write the form again](bug-shared-default-hides-a-stored-map.md). The checksum differs from one process to the next.

**The fix.** Such a reader holds the table itself to the digest, as those releases did (`binary_copies.go`). It waits instead if the stamp shows other fields, or if it writes less than was stored.
The same fields alone would not do: a release that begins to store each account's own rates has them too.

**Test.** `TestBugCopiedTableStopsAnUpgrade`, and the two beside it for a map that is no copy.

**Cost.** Such a load enters the table, as each save of a copy [does anyway](bug-json-state-ranges-over-a-shared-map.md#what-is-left). So does an old host whose successor has the same fields, in Go and in its form, and stores a map of its own in the table's place.
If that was saved before cluster version 8, and the host's form is the same without its table, the map passes for derived, as it did in those releases. No format has changed.

## What is left

`sound_changes_are_newly_refused`. **Open.** A state that the release of version 8 saved at that version waits if the table has changed since. Its stamp is that of a stored map which the reader passes over,
as `TestOwnMapDoesNotPassForATableThatHasChanged` has. Have the unmarshaler attach a copy too. `TestBugTableCopiedAtVersion8CannotChange` is expected to fail.
A form that is no gob also waits whenever it is written shorter than it was stored.
