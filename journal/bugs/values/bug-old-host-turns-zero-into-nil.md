# A zero that passed through a pointer could not be read again

**Who found it.** One of our testers.

**How it showed.** A field with `omitempty` was `*int` in one release and `int` in the other. The first read an omitted 0 as nil and saved that, and the second then gave 503 for ever.

**The cause.** Nothing said that this nil [had been a zero](bug-omitted-nil-is-read-as-zero.md). And a `Convert` that only took a pointer away was refused at start-up.

**The fix.** A state or an item is compared with the one that it replaces, and the stamp lists the fields in which each nil has only taken the place of an omitted zero. Those are read as zero again. Such a `Convert` is allowed.

**Test.** `TestBugOldHostTurnsZeroIntoNil` and `TestConvertMaySayWhatANilBecomes`.

**Cost.** While a value has such a nil, each save reads the old and the new JSON once more.

**What is left.** The release with the pointer still sees nil for the omitted zero. A program that turns an `int` into a `*int` relies on that, and a stamp cannot say which of two releases is the later. A nil that moves to another place, or lies under a marshaler or in a binary form, needs the `Convert` or a `Migrate`.
