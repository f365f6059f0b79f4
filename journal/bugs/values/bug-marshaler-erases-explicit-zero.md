# A marshaler hid a pointer from the stamps

**Who found it.** One of our testers, and the generator of pairs of releases.

**How it showed.** A type copied its fields into a struct of its own, which had the tags. `int` became `*int` there, and an old host erased a pointer to zero, or read a nil as zero. Likewise it read an embedded nil as a zero struct, and a text as raw JSON, as bytes or with its quotes.

**The cause.** The [rules](../../decisions/stamps-on-stored-values.md) went by the names of members and by tags, and such a type's shape has neither.

**The fix.** The stamp lists the fields under a marshaler that are unset somewhere in the value. The reader pairs the two releases' Go fields, and waits if it has no pointer for one of those, if it would leave out a zero where a pointer has been lost, or if it would fill in what was omitted. The same pairing lets a struct gain `omitzero` under a marshaler, which was refused.

**Test.** `TestBugMarshalerErasesExplicitZero`, and the others in its file.

**Cost.** A byte for each such field, and a walk of the value at each save if its type has one.

**What is left.** What lies in an interface cannot be paired. A renamed Go field [now is](bug-wire-struct-hides-a-retype.md).
