# A sound change was refused, since a fix for a loss

**Who found it.** One of our testers, with [a second case](bug-gob-cannot-lose-a-cache-and-gain-an-array.md) and [a third](bug-enum-cannot-stop-writing-its-zero.md).

**How it showed.** A type began to store an unexported field that it always had, with a default for older values. Actors got 503 until the program was changed. Nothing was lost.

**The cause.** It looked just like [a new default for an omitted zero](bug-new-default-replaces-a-stored-zero.md): the stamp did not say that the field held the default.

**The fix.** From cluster version 9 the stamp has a digest of each field that a `MarshalJSON` may leave out (`stamp_held.go`). A default is accepted if the field is then read with that digest. Any other still waits.

**Test.** `TestBugSoundChangesAreNewlyRefused`.

**Cost.** A new part of the stamp: some 5 bytes for each such field that is not zero, and a walk of the value at each save, for types with a marshaler and unexported or omitted fields.

**What is left.** A value that was last saved before version 9 still waits, and so does a field with a list, a map, an interface, a time or a pointer to a struct, or one that may lie in an unexported map.
For the first no fix exists: its bytes are those of a value that would be misread, as `TestEarlierStampsDoNotTellADefaultFromAZero` shows. Give the field a new name in Go.
The second is open, and `TestBugDefaultOfATimeIsRefused` is expected to fail.
