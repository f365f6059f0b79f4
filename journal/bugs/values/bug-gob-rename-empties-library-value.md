# A Go rename emptied an address in a gob

**Who found it.** The generator of pairs of releases.

**How it showed.** A binary state's `netip.Addr` or `net.IP` was renamed in Go, and not in JSON. It was read as empty.

**The cause.** Such a field has no digest. The stamp [said that it was occupied](bug-old-host-erases-library-value-in-gob.md), but the reader only checked that it had a field of that name.

**The fix.** The reader also checks that the field is not empty, unless its form is as long without it.

**Test.** `TestBugGobRenameEmptiesLibraryValue`.

**Cost.** One more walk of a binary state that has such fields, at each read.
