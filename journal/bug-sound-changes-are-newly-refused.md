# A sound change is refused, since a fix for a loss

`sound_changes_are_newly_refused`. **Open.**

**Who found it.** One of our testers, with [a second case that is fixed](bug-gob-cannot-lose-a-cache-and-gain-an-array.md).

**How it shows.** A type begins to store an unexported field that it always had, with a default for older values. Actors get 503 until the program is changed. Nothing is lost.

**The cause.** It looks just like [a new default for an omitted zero](bug-new-default-replaces-a-stored-zero.md): the stamp does not say that the field held the default.

**Why it is not fixed.** To undo that check brings back a silent loss. The stamp should say which hidden fields were zero. That has not been built.

**The way out.** Give the unexported field a new name in Go.

**Test.** `TestBugSoundChangesAreNewlyRefused`, which is expected to fail.
