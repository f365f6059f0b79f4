# A default that was added to an unmarshaler replaced a stored zero

**Who found it.** One of our testers, in an attack on [the earlier fix](bug-new-default-replaces-a-stored-zero.md).

**How it showed.** A customer's fee was 0, and omitted. A release added `if t.FeePercent == 0 { t.FeePercent = 3 }` to an unmarshaler that was there before. It charged 3%, and saved that.

**The cause.** Both releases have one shape. The reader read an absent member and a zero alike, and so the field passed for one that is worked out from the clock.

**The fix.** The reader is also given a value next to the one that it made up. A field that is worked out comes to the same again. A default yields, or the value is refused, and then the reader waits.

**Test.** `TestBugDefaultAddedToAnUnmarshaler`.

**Cost.** Three more small reads for such a member. An unmarshaler that fills in an omitted number or text from the clock, but only if it is still zero, now stops its actor in the same release.
It [must be tagged `json:"-"`](bug-derived-field-in-form-stops-actor.md), or be set by a handler. The loss was worse, and its idiom is the more usual.

**What is left** is [a new meaning within a marshaler](bug-marshaler-changes-a-meaning-unseen.md): a default for a map or a struct, an enum with no name after its default, and a marshaler that leaves the default out.
