# The second digests ranged over a map that other goroutines write

**Who found it.** One of our testers.

**How it showed.** A gob state held another package's `Quote`, which its constructor gives a shared table of tariffs. From cluster version 8, all three nodes died of a concurrent map iteration.

**The cause.** The [second digests](bug-changed-form-of-another-package-is-misread.md) walked the handler's own state, with other packages' unexported fields. They knew only what two readings of the form share, and not what a handler attaches.

**The fix.** If a state may have hidden fields, they are made from those two readings alone.

**Test.** `TestBugSecondDigestsRangeOverASharedMap`.

**Cost.** A hidden field that the unmarshaler fills in, and the handler had left otherwise, now has a digest. A later layout must excuse it as derived.

**What was left.** The first digests did so too, in the state's own package. That [was mended later](bug-first-digests-range-over-a-shared-map.md).
