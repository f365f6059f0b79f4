# Two sound changes are refused, since fixes for losses

`sound_changes_are_newly_refused`. **Open.**

**Who found it.** One of our testers.

**How it shows.** Actors get 503 until the program is changed. Nothing is lost.

1. A type begins to store an unexported field that it always had, with a default for older values.
2. One release removes a cache that is tagged `json:"-"` from a gob state, and adds an array or a struct.

**The cause.** The first looks just like [a new default for an omitted zero](bug-new-default-replaces-a-stored-zero.md): the stamp does not say that the field held the default.
In the second, a [hidden field](bug-old-host-erases-field-of-another-package.md) may go only if the gob keeps its size, and gob writes a zero array.

**Why it is not fixed.** To undo either check brings back a silent loss. The stamp should say which hidden fields were zero, and which are no part of the form. That has not been built.

**The way out.** Give the unexported field a new name in Go. Remove the cache in a release of its own.

**Test.** `TestBugSoundChangesAreNewlyRefused` shows the first, and is expected to fail.
